# `upgrade` retired the plan that a kept signal names

**Found by** an independent tester. The signal could never be delivered, and held up its saga's later ones.

**Cause.** A handler's signal needs the version that it was sent for, but named only its callback.

**Fix.** It names that version, and no turn sends one for a version that is leaving. A signal does not know its plan's shape, so this need is matched by version alone.
A new part in the manifest would have been simpler, but 0.4.0's builds lack it, so a rollback would have held every signal back.

At first any plan of that version would do, so one with other steps could change the signal unchecked (`reshaped-plan-strands-kept-signal`). Now no plan of that version may leave.

**Left.** A signal whose version is already gone still waits, listed, until that version is deployed again or its saga ends.

**Test.** `UpgradeCheckTest.aPlanStaysWhileAKeptSignalNamesIt`.
