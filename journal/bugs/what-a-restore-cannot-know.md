# Two repeated effects that a restore still allows

**Found by** us and by independent testers. **Both are open**, and each has a test that is expected to fail. The remedies below were weighed, not built. Each trades a rare double charge for a common stall or another wrong key.

A late repeat that meets an outage [has been fixed](accepted-hold-sends-forgotten-key.md), and a replaced secret of 0.2.0 [mostly has](restore-misses-replaced-secret.md).

**A set in another order** (`aHandlersCallsKeepTheirKeys*`, `soDoThoseOfAStepThatUses*`). Such calls are numbered as they are made, so two items swap keys. Numbering them by their bodies mends that, but swaps the keys of
an identical repeat whose bodies hold a counter or an earlier result, and identical repeats are the usual kind. Holding them would hold every new basket of two items for a day after any restore.
The lost request's order is lost with it, so no repeat can be seen to differ. Sorting only where the request has a set makes the same trade for those requests, and giving handlers their sets in a sorted order would change what working programs do.

**An operator's `--repeat` in the lost time** (`aCallThatAnOperatorRepeatedAfterTheBackup*`). The old cluster sent the call under a second key, and the restored one sends it under the first, which the service never applied.
The backup has no trace of that. Holding every call that was stalled in it would miss those that stalled later. The manual tells the operator, who does know, to resolve such a call before the release.
