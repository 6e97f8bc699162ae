# `/health/safe-to-stop` passed for some seconds beside a full disk

**Seen by** an independent tester. It is no wrong answer. The log is written into segments that exist already, so a node whose disk has just filled goes on syncing commits, and its peers could go on with it alone.
Once its log can't be written it tells its leaders that it is not electable, and the check fails on all its peers. Its own `/health/steady` fails from the first failed write, and `skald restart` and `upgrade` wait for that.

Failing sooner would need a new bit in the follower's answer. The two that it has also steer exclusions and hand-overs.

**Test.** `HealthTest.noPeerIsSafeToStopOnceAFullDiskKeepsANodeFromTakingWrites`, which passes with no change.
