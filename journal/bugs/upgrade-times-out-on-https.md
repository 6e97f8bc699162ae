# `upgrade` stopped half-way if HTTPS had been switched on by hand

**Found by** running a lead. It restarted the first node, which then served HTTPS, and said that this was not ready on the new code.

**Cause.** Only [`restart` and `up`](restart-times-out-on-https.md) follow a changed scheme.

**Fix.** It refuses before it stops any node, and says to run `skald restart` first. Following the change would have had to reach its ways back to the old code too.

**Not covered.** Nodes that `up` did not start.

**Test.** `FoldersTest.restartAndAddNodeFollowHttpsThatWasSwitchedOnByHand`.
