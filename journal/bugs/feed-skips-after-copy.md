# The feed skipped changes after a copy was put back

## How it showed

An independent tester put back a copy of a stopped cluster, as the manual describes. Once the shard had made as many commits again, `skald
follow` exited with 0 and printed 60 of 90 new deposits.

## Cause

A cursor named a batch by its number, and a copy uses the same numbers again. Only `skald restore` changed the history's id. `assume-lost`
and a cluster founded afresh reuse numbers too.

## Fix

Each leadership records its first batch and a random mark, in `Provenance`. A cursor holds the mark of the last batch that it read, and gets
410 unless the shard has the same mark there. The record and the cursor's trailing field exist only in format 3. A cursor without a mark is
good only for batches from before the first record.

## Cost

Each new leader writes one row, of up to 14 KB. It holds 1,024 leaderships, and a cursor older than all of them gets 410.

## Test

`FindingTest.aCursorFromBeforeACopyWasPutBackIsRefusedEvenOnceTheNewJournalIsLonger`, which also checks that a cursor from before the copy
goes on.

## On the way

Marking only leaderships that write entries of the type would save idle shards a commit. But a leader that wrote none would leave its
batches under the mark of the lost ones, and the reader would not be told to drop those.
