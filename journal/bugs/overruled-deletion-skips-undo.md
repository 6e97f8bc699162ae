# An undo whose deletion was overruled had no effect

**Found by** an independent tester, on real nodes. A saga emptied a purse of 100, gave a bonus of 5, and was cancelled. The purse ended with 105. Release 0.4.0 did the same, and its manual excused it.

**Cause.** The bonus's undo did `turn.delete(); return purse;`. An earlier step was left to undo, so the turn was committed without its deletion, which was all that it did.

**Fix.** Such a turn changed no byte and had no effect, so running it again undoes nothing twice. It runs after the object's last undo, and counts unless it asks to delete again. The object is listed either way.

**What failed.** Deleting at once [erased other things](deleting-undo-erases-what-is-given-back.md).

**Not covered.** The object is only listed if the undo did anything else, the state was migrated in that turn, the last undo is another saga's, or the format is still 4.

**Cost.** The journal shows that undo twice.

**Test.** `DeletionTest.anUndoThatDoesNothingButDelete*`.
