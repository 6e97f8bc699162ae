# The metric of erasure guessed the dates that it lacked

**Found by** our own review of [the earlier fix](late-deletions-reported-erased.md). An independent tester measured the lag.

**How it showed.** `skald_erased_before_seconds` passed a deletion whose data was still on the disk, in four cases.

| case | fix |
| --- | --- |
| A message or a batch of format 4 has no time of deletion. | It counts as undated. |
| A snapshot brings whatever its sender had not erased. We had thought that only late messages mattered here, but any deleted row does. | The same. |
| A replica that is cut off misses a message that was already late. Its peers answer for that only until they have erased. | The same, after a fifth of `eraseWithin`. |
| Records that a start finds were dated 4 s before the last batch, but each new leader puts the image off again. | From format 5, a checkpoint saves their dates. |

A node that has anything undated reports 0 until it has erased that, as it does after a start. It reports 1 if what it can date is overdue, so the alert is not lost.

**The lag.** The sender dated each unconfirmed removal by its own passes, which cost a whole pass under steady changes of an index. It now reads the message's own date.

**Set aside.** A snapshot could carry its sender's metric, which would spare its receiver the 0. That needs a new frame.

**Cost.** The metric is 0 for up to two passes after a snapshot, and during the upgrade from 0.4.0. A checkpoint has one more small row.

**Tests.** Four in `ErasureTest` and two in `LateRemovalsTest`, which all failed before.
