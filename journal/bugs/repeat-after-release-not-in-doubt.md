# A repeat after the release was taken for never sent

**Found by** an independent tester, on real nodes. The provider answered the repeat's first attempt with 401, and the saga ended `compensated` with the old charge standing.

**Cause.** Old keys were given out for hours after the release, but only work from before it was doubted.

**Fix.** A call is put in doubt as it is created, by `TurnContext.doubtedSince`, for as long as the restored secret serves. It is dated to its creation and not to
the backup, or an old backup would hold every new purchase as too old to send.

**Cost.** For a retention after the release, a plain `Refusal` settles no call of a saga or of a keyed request, and none is dropped unsent.

**Test.** `RestoreTest.aRepeatAfterTheRelease*`, which failed before, and `doubtEndsWith*`.

**Still open.** An independent tester saw that such a repeat can be sent after the service has forgotten the first charge's key, if it comes late and then meets an outage.
Its true age is unknown, and may be a whole retention. By default that is also the keys' lifetime, so the safe date would hold every new purchase. No change was tried.
`RestoreTest.aRepeatIsNotSentOnce*` shows it, and is expected to fail.
