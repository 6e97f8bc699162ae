# A restore listed the whole later archive

**Found by** an independent tester. With two million later names, `restore --at` read all 2,000 pages and ran out of memory.

**Cause.** It listed to the archive's end into a list, and filtered afterwards. It can't simply stop at the second, since an object is named by its last cut, and a backlog that came late may be far ahead.

**Fix.** The listing is a stream, and ends once every shard has reached the second. Pruning streams too. See [the design](../restore-cost.md).

**Tests.** `ArchiveReadingTest#anEarlySecondListsLittleBeyondItself` and `#aBacklogIsFoundFarAheadAndDownloadedOnce`, and `checks/finds/restore-lists-whole-later-archive`.
