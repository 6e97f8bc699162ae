# After a restore, the call after one that was listed as too old went out under a forgotten key

**Found by** us, as what [a repeat's ten minutes](accepted-hold-sends-forgotten-key.md) left open. A repeat's first call was listed as too old, and an operator resolved it as applied. Its next call was sent at once, though the service had forgotten that key too.

**Cause.** Each call of a request that came after the release had ten minutes of its own.

**Fix.** Such a resolution gives the call's saga or callback [the mark of the backup's work](late-restore-resends-callbacks-call.md), so their calls are dated from the backup. It does so only for a call that was asked for within a retention of the release, or a chain of callbacks could be listed for ever.

At first a call that was too old from its start did so too. An independent tester found that after a late restore, each resolved link of a polling chain then had the next one listed, for a whole retention (`resolved-poll-is-listed-again`).
Now only a call that had some time of its own marks what follows it.

**Cost.** A new purchase that already waits for an operator in that time waits again at its next call. No request is stopped that needed no operator before.

**Not covered.** A later link of a chain, whose callback has a mark already or whose call was too old from its start, and a call that is resolved as not applied.
Nor is the callback of a cancel that waited in the backup until after the release (`RestoreTest.norThatOfTheCallbackOfACancel*`): a message has no date, and giving each one would add to every signal and cancel that has a callback.

**Test.** `RestoreTest.norIsTheCallAfterOneThatWasListedAsTooOld`, which was expected to fail, and `RestoredChainsTest.aSagasCallAfterOneThatWasListedAsTooOld*`. `butOnlyUntilCallsHaveGoneOn*` guards the chain.
