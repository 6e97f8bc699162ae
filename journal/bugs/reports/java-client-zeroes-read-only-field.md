**Harm** Wrong answer. The node answers with a balance of 500, and the Java client of the same build returns 0.

**Promise** J6. client.md: "The client returns a state or a result only if it is sure of its meaning, and otherwise throws".

**Trigger** Plain use. A state's field has `@JsonProperty(access = READ_ONLY)`, Jackson's mark for what clients see but don't send.

**Seen** By an independent tester, in 3 runs of 3. The control passes. The TypeScript and Python clients read such a field rightly.

**Cause** `AnswerJson` reads an answer as Jackson reads a request, and so drops the field. `AbsentFields.fill` then lets it default, because the type hash covers the record.

**Siblings** Each seen once. A `long` that the answer lacks, through `WRITE_ONLY` or `@JsonIgnoreProperties`, is also given as 0. `Schemas.hasOwnFormat` takes every `@JsonProperty` for a mere name, so the OpenAPI description requires a `WRITE_ONLY` field in answers, and the TypeScript and Python clients can never read that state. It also lacks a method's derived `@JsonProperty`, which those clients drop.
