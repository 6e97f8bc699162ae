# An older build stored a field's fallback over a newer build's value

**Found** by us and by an independent tester, as the cases that [the first fix](fallback-erases-newer-tag.md) left: a field's `defaultImpl`, a `contentUsing` or `keyUsing` deserializer,
an enum's field with `@JsonFormat`, and the creator of a class that stands for a text.

**Cause.** `defaultImpl` was hidden from Jackson and given back for values with no tag, which could be done only for a class's annotation. The other readers were not probed for a fallback.

**Fix.** `defaultImpl` stays, and the resolver of tags fails on one that it does not know (`KnownTags`). The other readers are probed as an enum's creator is, and the turn waits for the newer build.

**Two regressions went with it.** The fallback's own key could not be stored in a map with `@JsonSerialize(keyUsing)`, as a tester saw. Nor, by reading, could a `defaultImpl` that is not listed as a subtype,
since its own tag is unknown to Jackson's reader.

**Still open.** A class that is stored as a number, or whose `equals` goes by identity, takes the fallback. For a field with its own `@JsonSerialize`, see [own-serializer-takes-fallback](own-serializer-takes-fallback.md).

**Test.** `FallbacksTest`, and `UnknownFieldsTest.norDoesTheDefaultImplOfAField` and the two after it.
