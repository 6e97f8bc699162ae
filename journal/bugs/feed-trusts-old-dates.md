# The feed still trusted the dates that 0.2.0 had written

**Found** when [the dating of entries was mended](feed-skips-after-fast-clock.md), and left with a test that was expected to fail.

**Cause.** A cursor takes its age from the entries that it has passed. 0.2.0 could date those by a fast clock, so a reader that stopped among them seemed younger than the entries that it had yet to read, and got no 410 when those expired.

**Fix.** The shard already records its first batch that a leadership marked, and every release that marks also dates truly. Entries before that batch no longer make a cursor younger.

| option | verdict |
| --- | --- |
| Pass over only dates that are in the future | Read an hour later, a date that was 50 minutes ahead looks sound. Not built. |
| 410 for every cursor that lies before the first marked batch | Batches go on without entries, so that is nearly every cursor of 0.2.0, even one that had caught up. Not built. |
| **Let those entries leave the cursor's age alone** | Chosen. A reader gets 410 only if it is still among them a retention after it last caught up. |

**What it can't mend.** A cursor that an earlier release gave out may already be too young, and nothing in it shows that. One that had caught up is right, so the changelog asks for that before the upgrade.

**Test.** `FindingTest.orThoughAReleaseThatMarkedNoBatchesDatedThemAhead`. Its first form moved the dates of marked batches, which no release writes. It now empties the list of marks too, and still fails without the fix.
