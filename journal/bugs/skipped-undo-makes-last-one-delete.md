# The last undo deleted a credit, and the listing with it

**Found by** an independent tester, on real nodes. Two charges took a tab from 10 to -10. Each undo deleted the tab in place of leaving it at zero. The saga was compensated, the credit was gone, and nothing was listed. Release 0.4.0 does the same.

**Cause.** The later step's undo [was denied its deletion](overruled-deletion-skips-undo.md), and so reversed nothing. The last undo saw the same -10 and asked to delete too. That was carried out, and cleared the listing.

**Fix.** No undo takes an object off the list: one that deletes a listed object lists it as `reconcile-deleted`. This covers undos that reversed only a part, or also sent an event, and needs no new encoding.
While a step is known to be unreversed, the last undo does not delete at all, unless one of those steps made the object or its state is the initial one. So the operator still has its journal.

**Rejected.** Never deleting a listed object. Two undos that both delete what their saga made work on 0.4.0, and the object's schedules would go on.

**Not covered.** The tab is listed at -10, and not put back to 10: neither undo ever returns another state, and Skald can't tell them from undos that always delete. Dismissing the entry before the last undo has run lifts both guards.

**Cost.** Programs whose undos all reverse and delete get an entry to dismiss. An older object whose undos all do nothing but delete is kept. A deleting undo reads one more row. Speed was not measured.

**Test.** `DeletionTest.anUndoThatSeesAnUnreversedStep*`, `itStillDeletes*` and `anUndoThatDeletesAListedObject*`. `undosThatWouldAllDeleteDoNotTakeTurns` now expects the entry.
