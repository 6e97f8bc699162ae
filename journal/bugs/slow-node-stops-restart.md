# A slow node stopped `restart` and `upgrade`

**Found by** an independent tester. With one node 20 ms from the others, `restart` timed out at "n1 does not lead all its shards".

**Cause.** A roll waits until a node leads its shards, and a slow node rightly claims none.

**Fix.** `Survey` excuses a node that reports itself slow, as it does an outdated one. It must still be steady.

**Test.** `SurveyTest.aRollDoesNotWaitForASlowNodeToLead`, and the check.
