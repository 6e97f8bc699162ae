# Restarts kept a split's upper half waiting

**Found** by seed 820120, at 5bd9970f9: no backup succeeded. The restore drill stops every node once a second to copy the disks, and each copy had too few sound replicas of one upper half.

**Cause.** A node that learns of a split waits 3 s for its own lower half to copy the upper half's rows, before it asks its peers. That lower half had lost its store, and so made no copy. The wait began again at each start.
[Seed 700002310](../seed-sweep.md) was the same wait, and its mend covered only a lower half that had passed the split.

**Wrong guess.** We first took it for the drill's fault, and had the drill wait for health between its stops. That is undone, and the drill is as it was.

**Fix.** A node waits only for a split that its map did not have when it started. After a restart the upper half asks its peers at once, and still takes the lower half's copy if that comes first.
So a node that restarts in the moment of a split may fetch a snapshot where it could have linked files.

A moved replica that has lost its store no longer waits at a start either. So the planted bug `storeless-log-unowned` escaped its test, which had relied on that wait, and has a new one.

**Test.** `SplitTest.restartsDoNotRenewTheWaitForALowerHalfThatCannotCopy`. The seed passes at its own commit with this fix, though the fix may change its trace before the fault.
