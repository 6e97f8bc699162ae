# An undo's deletion was dropped, and its object went on billing

**Found by** an independent tester, on real nodes. Three sagas were all `compensated`, but the subscription that one had opened lived on, with its schedule.

**Cause.** An undo that deletes must not wait for its own saga, or for one that waits in turn. It then ran without its deletion, on the idea that the last undo would ask for that again. An undo that only
removes a seat never does.

**Fix.** The undo runs, and condemns the object, which the last undo there deletes. A bare note to delete later would lose things, so there are two guards. An undo that deletes an empty purse would erase the coins
that the next one returns, so the other undos and then this one are first rehearsed on a copy. A deposit in between would be erased, so a condemned object takes no other write. That stops its schedules too.

**What failed.** The first fix undid the other steps at once, since they were certain to be undone. That [broke the order of their sagas' undos](deleting-undo-breaks-order-of-undos.md).

All of that has [since been replaced](deleting-undo-erases-what-is-given-back.md).

**Rejected.** Waiting unless there is a true cycle. That needs a search across shards, and still leaves the cycle to break.

**Not mended.** Nothing recorded the deletions that were dropped.

**Cost.** A bit in the object's row, in format 5. Under format 4 such an undo waits. The object can still be read after the saga that condemned it has ended.

**Test.** `DeletionTest.anUndoDeletesThough*` and `sagasThatHoldWhatEachOtherOpened*`.
