**Harm** Lost data. The Java client and a webhook each get 200 for a message with an account number, but `****3000` is stored. A hidden optional field is stored as empty.

**Promise** V1, B1 and W1. values.md: "A value either comes back as you stored it, or is refused before anything is acknowledged".

**Trigger** Plain use. One record is both in a state and in a message. A field's serializer masks it in answers, or `@JsonProperty(access = WRITE_ONLY)` hides it. These are the ways left to hide a field, since values.md warns against `@JsonIgnore`.

**Seen** By an independent tester, in 3 runs of 3. The control passes. The same message over plain HTTP is stored whole.

**Cause** `Json.writeRequest` writes a request with the annotations that shape answers, and nothing checks that it reads back as the same value. `AsyncClient.body` and the webhook's `Translator.request` both use it, though a webhook's message never leaves the cluster.

**Siblings** Read, not run. Sagas' inputs and signals, and any other form that loses something, such as a `@JsonFormat` pattern without seconds.
