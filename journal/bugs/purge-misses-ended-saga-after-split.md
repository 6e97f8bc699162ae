# A purge missed the copies that splits had made of an ended saga

**Found by** an independent tester. Sagas ended, their shards split, and the purges got 200. All 12 inputs were on the disks four times `eraseWithin` later.

**Cause.** Both halves keep every ended saga and journal block, and a purge reached only the owner.

**Fix.** Each shard notes the ranges that it has had, by batch. A purge sends a message from shard to shard through the range in which the saga ended, and each deletes its copy and blanks its journal.
With no note, as for what 0.4.0 stored, that range is the whole ring, so repeating an earlier purge mends it.

Blanking all ended sagas at each split needs no new encoding. But it sends a day of journal through the log, for applications that may never purge.

The note first lay in the table `PLACEMENT`, and 60 seeds passed. But recovery reads any change to that table as a placement, which we saw only by reading.

**Cost.** One message for each shard in that range, and none if there has been no split. The message is of format 5, so until that is agreed a cluster of several shards refuses a purge with 429. No test covers that refusal.

**Test.** `PurgeTest.norDoesOneThatEndedBeforeOrBetweenSeveralSplits`.
