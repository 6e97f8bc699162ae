# After a cut of the retention, a purge misses the copy that a split has left

**Found by** an independent tester (a model), on three real nodes. The fix of [retention-cut-hides-old-journal](retention-cut-hides-old-journal.md) made it: 0.6.0 passes.

**Harm.** A purged saga's input stays on the disks long after `eraseWithin`, while `skald_erased_before_seconds` says that it has gone. This breaks both promises of [erasure](../../docs/erasure.md).

**Trigger.** A saga has entries from both sides of a cut of the retention, and the first after the cut expires. Its shard then splits, and it is purged.

**Seen.** In `checks/finds/split-copy-outlives-purge-after-cut`, with `eraseWithin` at 4 s, 12 and 11 of 12 inputs were on the disks over 30 s after their purge, in 2 runs of 2. The metric had passed the purge by 28 and 30 s.
With no split, and on 0.6.0 with the split, all had gone within 5 s (one run each).

**Cause.** Older entries are no longer blanked when the entry after them expires, so only a bridge leads to them. `SagaEngine.eraseCopy` blanks the other half's copy through `Redactor.addInBulk`, which follows the chain and no bridges.
That half keeps the redactor's review, so it blanks them in the end, but that is up to one `retention` away. The check puts the retention back to an hour, only to make that wait long.

**Sibling.** For a saga that ended before the split, `PurgedCopies.receive` does ask for bridges. But `JOURNAL_BRIDGE` rows belong to their owner's half, so the half with the copy sweeps them away.

**Fix.** `Redactor.add` and `addInBulk` share one walk, over the head and every bridge. Both halves of a split keep the bridges, as they keep the journal and the redactor's queue, whose review removes each bridge in the end. That mends the sibling too. No encoding changes.

**Cost.** One more look-up for each running saga that a split gives away. The other half's bridges stay until their entries expire or are blanked.

**Left.** A copy whose bridges an unreleased build has already swept away is blanked only at its review.

**Tests.** `PurgeTest.andTheirCopiesInTheOtherHalfOfASplit`, for sagas that end before the split and after it. `RetentionChangeTest.neitherHalfOfASplitKeepsABridgeBeyondItsEntry` guards against a leak of bridges.
