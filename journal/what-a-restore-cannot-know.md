# Three repeated effects that a restore still allows

**Found by** us and by independent testers. **All are open**, and each has a test that is expected to fail. The remedies below were weighed, not built. Each trades a rare double charge for a common stall or another wrong key.

A fourth, a late repeat that meets an outage, [has been fixed](accepted-hold-sends-forgotten-key.md).

**A set in another order** (`aHandlersCallsKeepTheirKeys*`, `soDoThoseOfAStepThatUses*`). Such calls are numbered as they are made, so two items swap keys. Numbering them by their bodies mends that, but swaps the keys of
an identical repeat whose bodies hold a counter or an earlier result, and identical repeats are the usual kind. Holding them would hold every new basket of two items for a day after any restore.

**A secret that 0.2.0 made and later replaced** (`NoncesTest.aRepeatGetsItsNonce*`). The next secret came by chance, at any later backup or within a retention. So nearly every restore of a backup from 0.2.0 would have to hold all purchases,
where 0.2.0 itself held none, and no fact about ids would make it safe to end that hold.

**An operator's `--repeat` in the lost time** (`aCallThatAnOperatorRepeatedAfterTheBackup*`). The old cluster sent the call under a second key, and the restored one sends it under the first, which the service never applied.
The backup has no trace of that. Holding every call that was stalled in it would miss those that stalled later. The manual tells the operator, who does know, to resolve such a call before the release.
