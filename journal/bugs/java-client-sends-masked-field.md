# The Java client sent a masked field masked

**Found by** an independent tester. An account number was acknowledged and stored as `****3000`, and a `WRITE_ONLY` field as empty. The check is `masked-field-is-sent-masked`.

**Cause.** Requests were written with the annotations that shape answers, and nothing compared the result with the value.

**Fix.** A request has its `WRITE_ONLY` fields. `Codec.toNode` then reads it back as a node would, and refuses it unless it has the same value, by the hash that tells repeats. A serializer can't just be left out, since it may be half of a pair.

**Cost.** A message that is not a plain record is parsed once more. A time that `@JsonFormat` would round is now refused.

**Test.** `WholeValuesTest`.
