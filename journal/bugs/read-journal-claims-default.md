# A read's journal said that it took its default, and the plan used its answer

An independent tester (a model) spread a read's answers over 80 ms around its time limit. About 1% of sagas had both entries in their journals: `dropped`,
with "takes its default", and then `applied`, with the answer that the plan used.

**Cause.** `SagaMachine.applied` looked at the branch, and then acted on whatever had fallen due, which gave the read its default. It then stored the answer
over that. Nothing noticed, since a branch had eleven states and could be set to any of them from nine places.

**Fix.** `applied` looks again, as `refused` did, so the default stands. `Branch.state` is private, and changes only by the table in `State.leadsTo`. A breach
stops its batch from committing, as for a saga's status or a call's state. A message can't cause one, because each report that comes from outside the saga is
ignored unless its branch waits for it.

Writing the table showed three reports that took any state. A second reply to an undo was journalled twice, a late failure of an undo reopened a closed
branch, and so could the word that a call was unsent.

**Cost.** One comparison for each change of state.

**Tests.** In `SagaEngineTest`, `aReadThatIsAnsweredAfterItsLimitButBeforeItsTimerTakesItsDefault` and `aLateReplyToAnUndoDoesNotReopenItsBranch`. Every seed of
the simulation now checks the table.
