# A collection of a primitive type took writes that it could not read

**Found** by an independent tester. `new Keyed<>("points", long.class)` compiles as a `Keyed<Long>`, and `get` threw.

**Cause.** `long.class.cast` fails for every value.

**Fix.** `Keyed` boxes its class. Entries that are already stored can be read.

**Test.** `ValuesTest.aCollectionOfAPrimitiveTypeCanBeRead`.
