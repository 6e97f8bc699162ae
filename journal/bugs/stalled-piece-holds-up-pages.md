# A stalled piece held up the later pages

It was a known issue. One refused payment among 5,000 final ones stopped all those after its own thousand.

**Cause.** Each page takes the places of the one before, so a page was turned only once all of it was applied.

**Fix.** A piece that has failed, or whose call is listed, keeps its place and so its key. Later pages fill the places around it. The saga's row says which page each such straggler belongs to, so results keep their order.
That needs format 5. A thousand stragglers still hold up the rest, which bounds the row, and keeps an outage from queueing the whole stage.

**On the way.** Stragglers of many pages could be too large to send again in one turn, so a turn now sends about 4 MiB of them.

**Test.** `WideFinalStagesTest.stalledPiecesHoldUpNoLaterPage` and the two after it.
