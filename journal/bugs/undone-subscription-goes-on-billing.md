# An undo's deletion was dropped, and its object went on billing

**Found by** an independent tester, on real nodes. Three sagas were all `compensated`, but the subscription that one had opened lived on, with its schedule.

**Cause.** An undo that deletes must not wait for its own saga, or for one that waits in turn. It then ran without its deletion, on the idea that the last undo would ask for that again. An undo that only
removes a seat never does.

**Fix.** The steps that it can't wait for are certain to be undone, so `Undos` undoes them first, in the same batch. The deleting undo then decides afresh. Their sagas later find them undone.

**Rejected.** Remembering the deletion until the last undo. An undo that deletes an empty purse would erase the coins that the next one returns, and any deposit in between. Its saga
would also be `compensated` before its undo was visible. Waiting unless there is a true cycle needs a search across shards, and still leaves the cycle to break.

**Not mended.** Nothing recorded the deletions that were dropped.

**Cost.** Such a step is undone ahead of its saga's order. No encoding changes.

**Test.** `DeletionTest.anUndoDeletesThough*` and `sagasThatHoldWhatEachOtherOpened*`.
