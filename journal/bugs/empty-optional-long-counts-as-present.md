# An index took an empty `OptionalLong` for present

**Found** by an independent tester, on a real node. `whereAbsent` found no unpaid bill, and `wherePresent` listed all as paid.

**Cause.** A field's path unwrapped only `Optional`.

**Fix.** Whatever is stored as null is absent: every kind of optional, nested ones, and a JSON tree's null. Text that ends in half a character was filed under `?`, and is now filed as clients see it.
A state with a `storeAs` conversion is filed as it reads back, which costs its turns one more decoding. Entries of 0.4.0 are mended by [the check of each build](mended-migration-leaves-index-wrong.md).

**Test.** `IndexPropertyTest`.
