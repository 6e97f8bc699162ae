# An older build's turn changed the classes of values in a field that it lacks

**Found** by an independent tester, on real nodes. After a rollback, the cheapest of the offers 50, 30 and 10 was 30, and a `Long` was an `Integer`.

**Cause.** Unknown fields were carried as tokens, and [marks](sorted-collection-comes-back-unsorted.md) are white space.

**Fix.** In a value that has marks, they are carried as their stored text. Jackson buffers some fields of a record that it reads itself, and their places are then lost. If such a read leaves a mark unaccounted for, the value can be read, but a turn that would write it waits.
Always waiting would have been simpler, but a field that is removed without a migration is carried for good, and would have stopped its object.

**Cost.** That wait, until the newer build or a migration comes.

**Test.** `ClassMarksTest.anOlderBuildKeepsTheMarksOfFieldsThatItLacks` and `itWaitsIfItCannotTellWhereTheyAre`.
