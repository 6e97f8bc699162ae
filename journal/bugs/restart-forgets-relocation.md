# After a restart, relocated entries were reported as erased

**Found** by reading, when [stuck stores' entries](stuck-store-pins-log.md) began to be relocated.

**Cause.** Only memory said which segment had got copies of older entries. After a restart, one pass deleted the segments that the last process had closed, and took that for proof.

**Fix.** `skald_erased_before_seconds` rests only on two passes of one process. The saved pass still times the next, and still has its segments deleted, so nothing is erased later than before.

We meant to work the relocation out from the segments' openings. But an opening lists only entries that are still indexed, and a copy outlasts that. Saving it would have needed a new encoding.

**Cost.** After a restart the metric is 0 for up to half of `eraseWithin`, and not a quarter.

**Test.** `ErasureTest.checkpointedEntriesLeaveTheLogAfterTwoPassesThoughAPeerWantsThem`, which used to demand the early report. It checks the rule, and stages no relocation.
