# Bills ran on past an ending that a saga put off

**Found by** an independent tester.

**How it showed.** A rental of 5 periods had 14 bills. The schedule that deletes it was waiting for a saga that had a step there.

**Cause.** A deletion that is put off counted as a failure of its handler, and later schedules pass those.

**Fix.** Its stalled entry now says that it waits to delete, and later occurrences wait behind it.

That alone would deadlock: a step or an undo that replaces a held schedule would wait for the deletion, which waits for its saga. So no turn waits for such a deletion, or for what it holds. What the turn then drops, a punctual deletion would have dropped too.

**Rejected.** Letting a firing pass if it signals a saga. A bill may do that too, and [every rule for passing](freeze-passes-quick-interval.md) has given a wrong answer.

**Cost.** A saga that awaits a signal from a schedule which is due after the deletion now waits until its time-out. That schedule is listed as stalled meanwhile.

**Tests.** `LateSchedulesTest.noBillPassesADeletionThatASagaPutsOff` and `anUndoDoesNotWaitForTheDeletionThatWaitsForIt`, and the check of this name.

An independent tester showed that cost as `put-off-ending-holds-saga-signal`, which 0.4.0 passes. [Two fixes for that](put-off-ending-holds-saga-signal.md) were undone.
