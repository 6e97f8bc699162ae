**Harm** Wrong answer. The node answers with a debt of 500, and the Java client of the same build returns none. It returns another record's hidden debt of 500 as 0.

**Promise** client.md: "The client returns a state or a result only if it is sure of its meaning", and of a hidden field, "If it is a record's primitive, the client throws".

**Trigger** Plain use. The first record has `@JsonIgnoreProperties(value = "debt", allowGetters = true)`, Jackson's other way to say `READ_ONLY`. The second has a `WRITE_ONLY` primitive and `@JsonInclude(NON_DEFAULT)`.

**Seen** By an independent tester, in every run. The control passes. 0.4.0 has both faults too.

**Cause** `AbsentFields.SeeingEveryField` undoes `READ_ONLY` but not `allowGetters`, so the field is passed over. If it is a primitive, the client says that it "is absent" and should be boxed, which leads to the silent null. For the second record, `AbsentFields.fill` takes the absence for an omitted zero, though the field is never written.
