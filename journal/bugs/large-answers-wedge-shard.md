# A look-up of large states stopped every shard for good

**Found by** an independent tester, who ran the older checks on the new [budgets of memory](../memory-budgets.md). `large-states-are-found` never ended, and every request got 429 from idle nodes. No release had this bug.

**Cause.** A group of reads filled its node's budget with answers, before it reached the batch's own limit. Its next read waited for room, which only a commit frees, and the batch was not due until the group had ended.

**Fix.** A batch that holds answers is due once its node has no room.

**Test.** `OpenBatchTest`.
