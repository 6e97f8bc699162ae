# States with a null that 0.2.0 omitted get 500 on every write

**Found** by an independent tester, on 4ec47153, after a real upgrade that reported success. **Still open, with no attempt.** It takes a null under `@JsonInclude(NON_NULL)` in a field where `null` does not read as
absence does: a `JsonNode`, or a setter that calls `List.copyOf`. Such a null in a command's result once stalled a saga past its point of no return.

**Cause.** The [fix for hidden added fields](json-include-skips-added-value.md) stores every field. The reader then meets `null`, and the check of the round trip refuses the value.

**A lead.** Ordinary classes have no use for that fix. For records, only a field with `@Added` or a non-null initial value needs its null written out.

**Test.** `OmittedNullsTest.aNullThatReadsDifferentlyWhenWrittenOutIsStored` is expected to fail.
