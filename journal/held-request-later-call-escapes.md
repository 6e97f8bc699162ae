# A held request's later calls are sent once the hold's time is over

**Found** by an independent tester, on 4ec47153. **Still open.** After a late restore, a repeat's authorization was rightly held. The operator resolved it over a retention after the release, and its callback's capture
went out at once under the key of the id's first use, which was not the lost one's.

**Cause.** `BufferedTurn.invoke` asks whether a call is unsure by the time of its own turn, and not that of the request which caused it.

**What a fix needs.** The doubt must travel with the cause, as a bit beside the nonce in steps, callbacks and starts. That changes three encodings, and was not tried. Marking the nonce itself would need no
new encoding, but every derivation would have to keep the mark.

**Test.** `RestoreTest.theCallbackOfAHeldCallIsHeldTooHoweverLateThatIsResolved` is expected to fail.

The same tester found the hold hard to live with. Each call must be resolved by hand within its saga's deadline, and neither `restore` nor `release-calls` says that it is coming. In most such restores the old
cluster died within a retention of the backup, so that no hold is needed, but the operator has no way to say so.
