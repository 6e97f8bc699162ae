# The last undo deleted a credit, and the listing with it

**Found by** an independent tester, on real nodes. Two charges took a tab from 10 to -10. Each undo deleted the tab in place of leaving it at zero. The saga was compensated, the credit was gone, and nothing was listed. Release 0.4.0 does the same.

**Cause.** The later step's undo [was denied its deletion](overruled-deletion-skips-undo.md), and so reversed nothing. The last undo saw the same -10 and asked to delete too. That was carried out, and cleared the listing.

**Fix.** Only an operator takes an object off the list. This covers undos that reversed only a part, or also sent an event, and needs no new encoding.

**What failed.** We also kept the last undo from deleting an object that looked older than its steps. That [broke sound programs](refusal-bars-deleting-undo.md), and left this tab at -10, which was no more right than 0.

**Rejected.** Never deleting a listed object. Two undos that both delete what their saga made work on 0.4.0, and the object's schedules would go on.

**Not covered.** The tab is deleted and listed, and not put back to 10. No rule can do that. Neither undo ever returns another state, so the 10 comes back only if the first deletion is carried out at once, and the earlier undo
meets an empty tab. But take a saga that deposits 100 in a new account and then opens it, where the opening's undo only deletes. Skald sees the same from it, an undo that only asks to delete, and the same course would leave -100.
Every release has promised that program that an undo never finds its object deleted.

**Cost.** Programs whose undos all reverse and delete get an entry to dismiss.

**Test.** `DeletionTest.aLastUndoThatSees*` and `anUndoThatDeletesAListedObject*`. `undosThatWouldAllDeleteDoNotTakeTurns` now expects the entry.
