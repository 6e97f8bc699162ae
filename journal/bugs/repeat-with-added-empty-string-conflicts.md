# A repeat whose added field was an empty string got 409 once the first body had gone

**Found** by an independent tester, on real nodes with a short journal retention. The Java client reported an applied payment as having had no effect.

**Cause.** The hash of a value left out "empty" fields by a list of its own, which was not that of what a stored message's added field gets. It lacked strings, arrays, `OptionalInt` and `@Added`,
and it took null and `[]` in a `@Nullable` list for the same body.

**Fix.** A field is left out exactly if it has the value that it would get as an added one. The other false conflicts of the hash went with it:

- A class's name counts only where another class could stand, so a declared one may be renamed or moved. Leaving out every name would have made `In(5)` a repeat of `Out(5)`.
- An ordinary class with no annotations is hashed by its fields, so its sets have no order.
- Times and `UUID`s are hashed directly, and no longer count towards the 1,000 parts that are written as JSON.
- A part that only its field's serializer can write gives no hash. By reading, it failed the request.

**Cost.** Adding or removing `@Nullable` or `@Added` changes the hash of a body that has that field's empty value. A hash still can't be migrated.

**Test.** `ValueDigestTest`, and `LateRepeatsTest`, whose `thoughItHasBeenMigrated` is still expected to fail.
