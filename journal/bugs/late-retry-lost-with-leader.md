# A late handler's retry was lost with its leader

**Found by** one failure of `PoisonTest` on a crowded machine. The handler that always returns late never got its second run.

**Cause.** The automatic retry had two paths. For code on the loop, the worker sent a request, which finds whoever leads. For code beside the loop, it went into a queue
of the leader that had begun the turn. If that leader had gone by then, the object stayed quarantined until an operator retried it.

**Fix.** Both send the request. A leader turns it away for as long as it has yet to write the quarantine, and the worker asks again.
`LateHandlerTest` hands the shard over between the quarantine and the return, and saw one run before the fix. The simulator had never let code beside the loop return late.

**Not shown.** The nodes' logs of that failure were not kept, so we know only that this gives the same symptom. So would a thread that got no core for the whole
grace of three time-outs, as we [guessed once before](poison-test-races.md).
