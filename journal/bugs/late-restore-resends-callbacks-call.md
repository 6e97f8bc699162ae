# After a late restore, a callback of the backup's work sent its call under a forgotten key

**Found by** an independent tester. The backup had an authorization whose callback captured. Calls were released over a key lifetime later. The authorization was listed and resolved as applied, and the capture was then sent, and applied twice.

**Cause.** A handler's call was dated by its own turn. The hold had hidden that until [it was narrowed](late-release-stops-payments.md), and a test of that change asserted the wrong behaviour for a saga's undos.

**Fix.** Work that began before the release hands a mark to its steps, undos, callbacks and sagas, in the field that carries the hold. Their calls are dated from the backup, as a saga's own are.

Callbacks and sagas can lead to each other for ever, as in polling or a subscription, and a mark that never ended would list every link from a day after any restore. So a turn hands it on only until calls have gone on
for as long as passed between the backup and the release. The callback of a marked call, and the steps of a marked saga, have it however late they run.

**Cost.** Ten bytes in such rows and messages. The handlers of a saga that the backup has are listed once the backup is older than their service's key lifetime, even after a prompt restore.

**Not covered.** Later links of a chain that an operator leaves listed for longer than that. And the callback of a signal or a cancel that was waiting in the backup and is answered after the release.

**Test.** `RestoreTest.theStepsOfASagaThatTheBackupHas*`, which replaces `theHoldSpares*`, and `soDoItsCallbacksAndTheSagasThatTheyStart`. `anEndlessChainOfCallbacks*` guards the limit.

That [stopped sound chains after a prompt restore](restore-stops-polling-hours-later.md), so later links are now dated from the backup only after a late one.
