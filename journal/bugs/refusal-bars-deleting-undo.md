# A guess about an object's age left undone steps standing

**Found by** an independent tester, on real nodes, before any release had it: `refusal-bars-deleting-undo` and `upgrade-bars-deleting-undo`. A sign-up made a member in two steps, whose undos both delete her. It was `compensated`, and she could spend its 110 points.

**Cause.** [An earlier fix](skipped-undo-makes-last-one-delete.md) denied the last undo its deletion if the object might hold an older value. It took a step for the object's maker if its journal entry was the first.
A refused call also makes an entry, and the steps of format 4 have no number.

**Fix.** The guess is gone. The last undo deletes if it asks to, as in every release.

Two ways to lose the object's entry in `skald stalled` went with it. A client's or an event's deletion cleared the entry, though closing the account might have paid out what stood there. Now only a dismissal does, so one kind of entry is enough.
And a dismissal between two undos made the last forget [the undo that must run again](overruled-deletion-skips-undo.md). That dismissal now gets 409.

**Rejected.** Having every undo look for such undos. It would read the keys of a hot object in each undone checkout.

**Cost.** The tab of the earlier bug is deleted with its journal, where it was kept with a wrong balance. It is listed either way.

**Test.** `DeletionTest.theLastUndoDeletesWhoever*`, `aClientThatDeletesAListedObject*` and `anObjectStaysListedUntil*`.
