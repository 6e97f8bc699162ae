# The upgrade from 0.4.0 gave a saga an input

**Found by** us, as what [an earlier fix](upgrade-gives-bare-signal-a-body.md) left. A saga that had no input went on with null.

**Cause.** The directory of 0.4.0 judges that upgrade, and its history has nothing about a plan with no input.

**Fix.** While the cluster has format 4, `skald upgrade` also asks the running build for its manifest. It refuses a plan that has an input only in the new one.

**Rejected.** Stalling a saga that reads a null input: a handler can start one with null.

**Cost.** One more brief start of a JVM in that upgrade. If the old build does not start, this check is left out.

**Test.** `UpgradeCheckTest.twoManifestsShowAPlanThatGainsAnInput`, and the check `old-saga-gains-input`.
