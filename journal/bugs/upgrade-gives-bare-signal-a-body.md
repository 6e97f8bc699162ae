# `upgrade` accepted a body for a signal that had none

**Found by** an independent tester. Sagas that held the signal gave their plan null, and were undone.

**Cause.** A `Void` has no stored form, so the history had nothing to compare.

**Fix.** A manifest says of each wait whether it takes no body, and a build may not drop that. 0.4.0's manifests don't say, so the upgrade from 0.4.0 itself is not checked for this. A saga whose plan then reads such a signal waits, and is listed, until a build takes it without a body again.

**Related.** That upgrade is refused if it [gives a saga an input](old-saga-gains-input.md). [A step that gains a result](old-step-gains-result.md) stalls its saga.

**Test.** `UpgradeCheckTest.aSignalThatHadNoBodyDoesNotGainOne` and the one after it.
