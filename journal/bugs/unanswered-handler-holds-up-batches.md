# Batches got 429 behind a handler that had not answered yet

**Found by** an independent tester, by reading, and then shown in the simulation.

**Cause.** A handler that has yet to answer on a loop is expected to give the largest result that there can be. So one batch of it over three shards reserved the loop's whole room, and all other batches without keys
queued behind it, however short their own results. If it took over 2 s, they were refused.

**Fix.** A shard's part of a batch that expects under 1 KiB for each request reserves nothing, unless the loop is already over its limit. Such an answer takes no more than its request did, and its reservation bounded nothing.

**What remains.** Batches of two handlers that have both yet to answer, or whose results are large, still wait for each other. That is the bound on memory. A handler that only ever gets 429 or 503 stays unknown, since those answers say nothing of its results.

**Cost.** The expected size is summed once more for each shard of such a batch. It was not measured.

**Test.** `LargeAnswersTest.batchesWithShortAnswersDoNotWaitForAHandlerThatHasYetToAnswer`. Its first version passed without the fix: it dropped the answers before the gateway had found the leaders, and a group that waits for a leader holds no room.
