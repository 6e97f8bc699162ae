# A result whose type is an interface reached the client as `{}`

**Found** by an independent tester. A payment that was made and one that was declined both got `200 {}`.

**Cause.** `writerFor(type)` makes Jackson write a root, and a root list's items, as the declared class. An interface has no properties.

**Fix.** `RootWriter` writes the value as the field of a holder, where Jackson goes by the class that the value has, and keeps the declared type for generics. Refusing such results at start-up would have stopped applications
whose clients need no tag.

**On the way.** The holder first used `@JsonValue`, and `List<Optional<Verdict>>` still gave `[{}]`. A real field did too, but only in a fresh JVM: the codec's other writer, for storage, had put a static serializer for that
type into Jackson's cache, whose key ignores the difference. So no writer asks for a container as its root any more.

**Cost.** One copy of the bytes, for a root that is not a record or another final class.

**Test.** `CodecTest.aResultIsAnsweredWithTheFieldsAndTagsOfItsOwnClass`.

**Afterwards.** This fix made [views show too much](view-result-shows-whole-record.md) and [iterators fail](one-shot-result-gets-500.md). Those are written as declared again.
