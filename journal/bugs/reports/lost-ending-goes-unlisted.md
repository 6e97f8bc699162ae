# A saga whose ending `assume-lost` takes back is not listed

Found by an independent tester, on four real nodes.

**Harm.** Of 60 sales, 7 completed with no debit, and 6 were `compensated` with their debit standing. None of the 13 was in `skald stalled`, though each shard's entry said
"the sagas that this touches are listed".

**Promise.** [Histories](../../../docs/restore.md#a-node-that-will-never-return): every shard searches for torn sagas, and misses only entries that have expired or that a wrong clock has dated.

**Trigger.** A saga takes a step, and then waits for a signal. It is cancelled or completes in the time that its shard loses, and so goes back to its wait. It then ends the other way.

- If the cancellation was lost, the object has undone the step, and the saga completes without it.
- If the completion was lost, the object has freed the step's key, and the undo does nothing. A time-out of the wait needs the same undo.

**Cause.** `Dealings.visitSteps` reports only `APPLIED` entries, so it misses an `UNDONE` one, and a freed key has no entry. The step itself is from before the loss, so `mayHaveForgotten` passes it over.
`TornSagas.mayWaitInVain` looks only at branches that await a reply. But any saga that is running on a shard that went back, with an applied step on another shard, may have ended meanwhile.

It is no regression: 0.4.0 listed no sagas at all.
