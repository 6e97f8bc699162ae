# A drained node's calls passed the limit in flight

**Found by** an independent tester. A drain left 24 requests open, for a limit of 12. The check later passed with no fix, since moves now [wait for answers](split-discards-answers-of-calls.md) for about as long as it watches.

**Cause.** A lease is the node's, but grants and redirects were delivered through the replica that had reported. Once that had left, they were dropped. The node then
guessed at other leaders, and the true server let its lease lapse.

**Fix.** The node takes both, whether or not it has the replica. And [a lapse no longer frees permits in flight](paused-node-passes-limit.md). It costs nothing.

**Test.** `AbsentCallersTest.aDrainedNodeGoesOnReportingToThePermitServer` has calls that outlast a move's wait.
