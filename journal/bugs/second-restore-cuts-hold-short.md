# A purchase that an operator had let through a hold was charged again after a second restore

**Found** by an independent tester, on 4ec47153. A late restore held all purchases, and the operator let one through with `resolve --not-applied --repeat`, under `K-r1`. That cluster was lost, and restored promptly
from a backup taken during the hold. The client's repeat came after the first hold would have ended, and went out under `K`.

**Cause.** The second release kept the first hold's end, though the old cluster had been making calls under keys that the backup can't know.

**Fix.** If the backup was taken during a hold, the hold lasts until a retention after the new release. See `Secret.Lasting.lost`.

**Test.** `RestoreTest.aRepeatIsHeldIfTheOldClusterWasHoldingCallsWhenItWasBackedUp`.

**On the way.** The first try moved the hold's end but also its start, to a retention after the backup, and so changed nothing for this repeat.

**Not fixed.** A `--repeat` outside any hold, in the time that a restore loses, is just as unknown to the backup. Nothing in the backup tells of it.
