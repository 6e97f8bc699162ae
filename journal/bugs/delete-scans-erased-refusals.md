# Deleting an object that had once refused millions of messages stopped its shard

**Found by** an independent tester, on three real nodes. An object had refused 3,000,000 events, which had since gone, and a schedule then deleted it. The shard elected a leader about once a second and answered nothing,
through restarts. 0.2.0 does not have the bug: it came with our erasure of a deleted object's refused messages.

**Cause.** `RefusedMessages.erase` asked `Rows.keys` for one key, which looks cheap. But that call takes as many pages as it needs, so it stepped over every tombstone inside the deleting turn.
The leader was deposed before the turn committed, and the next one fired the same schedule. `Retries` read an object's stalled work in the same way.

**Fix.** Both read one bounded page. If the page ends among tombstones, a deletion queues an erasure that may find nothing, and a retry goes on in a later round.
`StalledWork.of` had the same fault and no caller, so it is gone. The other callers of `Rows.keys` read tables of a few rows, or run in `skald restore`. `ChangeFeed` uses it to find the first block of each retention, and was left as it is.

**Test.** `ManyDeletedRowsTest`. Both cases fail without the fix.
