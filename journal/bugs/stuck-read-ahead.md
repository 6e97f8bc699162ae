# One stuck read stopped a shard's inbox

The seed sweep of 0.2.0 found it. Seed 31064298 failed `EVERYTHING_ENDS`: a leader that called itself healthy kept 4,685 bytes in its inbox.

**Cause.** A queue waited for its rows to be read ahead however long that took, and one simulated read took 243 s. A read that hangs on the loop stops
heartbeats and so brings a new leader, but this one stopped only the lane.

**Fix.** Reading ahead is only for speed, so a queue waits for it for a second at most.

**Cost.** None.

**Test.** `ColdReadsTest.aReadThatTakesMinutesHoldsUpNeitherItsOwnMessageNorThoseBehindIt`. `prefetch-awaited-for-ever` plants it.

**On the way.** The first guess was a completion that got lost at the restart in that seed. Printing every long disk job showed that none was.
