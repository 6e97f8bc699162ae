# Three planted bugs were no longer caught

**Found by** us, when `simulation/plant-bugs` first ran on the merged fixes for 0.7.0.

**Cause.** `SuspendedStartTest` showed that a misdated entry is withdrawn by running in format 5, which keeps no gaps. That format can no longer be written. In later ones a gap gives the saga its whole time anyway, so the tests passed with the withdrawal broken.

**Fix.** A gap leaves the entry its old date, and a withdrawal does not. The tests now read the dates in the saga's journal, and catch `misdated-entry-taken`, `open-entries-kept` and `suspended-leader-goes-on` again.
