# A cron that was set again fired its new event for an earlier time

**Found by** an independent tester, in [our fix](missed-occurrences-fire-separately.md).

**How it showed.** A bill that fell due at a price of 10 was made at 99.

**Cause.** The fix kept the old occurrence, but gave it the new event.

**Fix.** A cron that replaces a late cron is stored in the same row, as its successor, and takes over from the time at which it was set. A cancel drops both. This needs format 5, before which only an identical cron keeps its late occurrences.

**What is left.** Once a row has 256 KiB of successors, a new one replaces the last.

**Test.** `LateSchedulesTest`.
