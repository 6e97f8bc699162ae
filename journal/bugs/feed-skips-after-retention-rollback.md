# The feed skipped entries that a shorter retention had expired

## How it showed

An independent tester ran a build with a short journal retention between two runs of `skald follow`, and rolled it back. The second run
exited with 0, without the 50 entries from in between.

## Cause

`ChangeFeed` knew the cursor's retention and the present one, and none between. An expired block looks like one that was never written.

## Fix

In format 3, `Provenance` has a row for each type and retention, with the batch in which a leadership last began to write under it. The
shortest that was used since the cursor's batch decides whether to answer 410, and stays in the cursor until the reader has caught up.

## Cost

One small row for each type, rewritten by each leader. The check is cautious: it counts from the cursor's time, so it can answer 410 a
little before any entry has expired.

## Test

`FindingTest.aFollowerIsToldOfEntriesThatExpiredUnderARetentionThatCameAndWent`.

## On the way

One list for the whole shard would have let a short-lived type, or the sagas, give 410 to the readers of a long-lived one.
