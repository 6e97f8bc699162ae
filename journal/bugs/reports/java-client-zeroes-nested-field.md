**Harm** Wrong answer. The Java client reads a debt of 500 as 0.

**Promise** client.md: if a hidden field is a primitive of a record, "the client throws".

**Trigger** A record with `@JsonInclude(NON_DEFAULT)` lies in a field whose `@JsonIgnoreProperties` or `@JsonIncludeProperties` hides its primitive.

**Seen** By an independent tester, on a real node. The control passes.

**Cause** `Inclusion.omitted` looks at the class alone, so `AbsentFields.fill` takes the hidden field for an omitted zero.
