# Deleting an object read all its steps' keys in one turn

We found it by reading, and did not try it on real nodes.

**Cause.** A deletion must wait while any step on the object can be undone. To learn that none can, it read every key of the object, with the closed and the deleted
ones, in one turn on the loop.

**Fix.** A turn reads 32 pages. If it can't yet tell, the deletion is put off as it would be for a step, and the next try goes on from there. A new step that can be undone
moves that bookmark back.

**Cost.** Such a deletion takes a try for each 32,000 keys, and starts again under a new leader. An undo that deletes still reads on without a bound once it has passed a step that can be undone.

**Test.** `StepKeysTest.aDeletionReadsVeryManyKeysOverSeveralTriesAndMissesNoNewStep`.
