# The feed skipped expired entries with no 410, if a fast clock had stamped earlier ones

**Found** by reading, and then shown in the simulation. It has not been run on real nodes.

**Cause.** A cursor holds a time than which no unread entry is older, and takes it from the entries that it has passed. After [a leader had followed a fast clock](now-follows-a-fast-clock.md), later entries were older than those.
A reader that stopped among the misdated entries, and returned just after the later ones had expired, was taken to be in time.

**Fix.** An entry's date is never over a second ahead of a time that has certainly passed. Its expiry still counts from a time that is never behind, and has always had a second added. So no entry
expires within a retention of an earlier one's date, whatever one clock does. No encoding changed.

**Cost.** While nothing shows which of two clocks is wrong, entries are dated by the earlier, which may be the slow one. Entries that an earlier release misdated stay so until they expire, and [no longer date a cursor](feed-trusts-old-dates.md).

**Not built.** Finding the gap itself would need each block to name the one before it, and a row for the last, written with every batch. It would also have covered no block of format 2.

**Test.** `FindingTest.aFollowerIsToldOfExpiredEntriesThoughAFastClockStampedEarlierOnes`. Its first form asked only that some later entry arrive, and passed, since stores drop expired rows at their leisure.
