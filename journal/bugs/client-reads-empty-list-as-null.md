# Under `NON_EMPTY`, the Java client read an empty list as null, and could not send one

**Found** by an independent tester. A state's empty list and string came back as null, and a message with an empty list got 400.

**Cause.** Three places took an omitted field for something else. The client read it as null. The client omitted fields that a node requires. And a node that stored such a message omitted them too,
read null back, and refused it.

**Fix.** The client reads an omitted collection or string as empty, unless the field is `@Nullable`. It and the test kit write every field that a node requires. A message or an input that
would not come back the same is stored with those fields written out, which every release can read.

**Cost.** A null in such a field that is not marked `@Nullable` looked the same in an answer, until [the node wrote it out](client-reads-zero-as-null.md). Copying a saga's mutable input takes a second read.

**Tests.** `JacksonTypesTest.anOmittedEmptyValueIsReadAsEmptyAndIsSent` and `aMessageWithAnEmptyValueThatItWouldOmitIsStored`.

**On the way.** Mending the client alone only changed the 400's text. Having the store read an omitted field as empty would have changed the nulls that 0.2.0 stored, and always writing
the fields out would have changed the bytes that fingerprints are taken of.
