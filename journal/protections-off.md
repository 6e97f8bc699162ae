# What the protections are worth

`5cfe6a2` has no urgent lane, no limit on the starts in a batch, no shedding, and no pacing of schedules. It alternated
with `069c2e3` three times on a quiet machine. No run of either broke a promise. The host's death without protection is in
[calls and pacing](pacing-by-modes.md).

| | off | on |
| --- | --- | --- |
| **Flash sale** at 5,000 a second: an undo's p99, ms | 4, 4, 4 | 4, 4, 4 |
| At 20,000: an undo's p99 | 46, 14, 21 | 14, 8, 10 |
| At 20,000: bystanders' p99 | 274, 74, 95 | 82, 110, 57 |
| At twice the capacity: an undo's p99 | 7,331; 6,531; 6,791 | 44, 64, 39 |
| At twice the capacity: units left unsold | 1,325; 330; 753 | 0, 0, 0 |
| At twice the capacity: p99 of the checkouts that finished | 15,270; 8,585; 10,158 | 537, 522, 606 |
| **09:00:** the last of two million fired after, s | 4.9, 3.9, 4.3 | 7.3, 6.7, 6.9 |
| 09:00: checkouts' p99, ms | 248, 210, 217 | 65, 64, 61 |

Below capacity the protections change nothing that these runs can show. Beyond it, undos queue behind new reservations for
seconds, so units come back after the buyers have gone: the stock is held with no order while the item shows as sold out.

The first run with them off met a busy host. The two misses with them on, 110 and 64 ms, are from one run.
