# An operator's repeat after a restore was taken for never sent

**Found by** an independent tester, by reading, and then shown in the test kit.

**Cause.** `resolve --repeat` gives a call the key `-r1` and clears its doubt. The cluster that was backed up may have done the same after the backup, and had that charge applied.
A plain refusal, such as a 401, then ended the saga `compensated` with the charge standing.

**Fix.** The repeat of a call that a restore put in doubt starts in doubt. It is dated to the resolution, since the backup's date could hold it for ever.

**Cost.** Only `Refusal.keyChecked` settles such a repeat as refused.

**Test.** `RestoreTest.andSoIsItsRepeat*`, which failed before.
