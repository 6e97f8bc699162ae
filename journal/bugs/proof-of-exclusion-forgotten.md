# A replica forgot that a member was left out, and its shard waited for good

**Found by** `StormTest`, about once in 12,000 storms. We had put that down to two bad disks, but one of the causes needs none.

**How it showed.** Two replicas that had [cleared their logs](two-cleared-logs-wait.md) each waited for the other to be sound. The second had cleared its log on the third's proof that the first was out, and the third could no longer give that proof.

**Causes.** We traced three seeds, and each had its own.

1. A log records a commit only with its next entry, so a leader followed its own exclusion with an empty one. A leader that committed an *inherited* exclusion did not. If both survivors then restarted before the next write, they waited for the dead node, with every disk sound.
2. That empty entry came at the next tick, up to 100 ms after the follower had heard of the commit.
3. The leader had logged the member's return, lost its files and cleared its log. That entry then arrived late.

**Fix.** Whichever leader applies an exclusion adds the empty entry at once. A follower that proves a member out to its restarted leader takes no more entries of that term. Neither needs a new encoding.

We first did the latter in groups of any size, and eight storms of five failed within the first thousand seeds. After a late probe, the follower ignored a live leader that had a quorum without it. A leader of three has none, and is replaced.

| also weighed | why not |
| --- | --- |
| A second mark, for a log that has been cleared already | It would end every such wait, but needs a record, a bit in each report, and a rule that believes an unsound peer. A mistake there loses data. |
| Withhold a proof until it is on disk | A plain restart just after an exclusion would wait for the dead node, which is far more common. |
| Write the last entry again, with the later commit index | It can't be read until it is synced again, and a leader that can't read an entry steps down. |

**What remains.** The third replica can still hear of the commit by a heartbeat, and restart before it has synced the entry. The wait then also takes two replicas that lose files and restart before they have caught up. Emptying both disks ends it.

**Cost.** None: the entry is the same one, sooner.

**Tests.** `ExclusionTest.andThoughALaterLeaderCommittedTheExclusion` and `twoClearedLogsHealThoughALateEntryWouldTakeOneOfThemBack`.
Afterwards 22,000 storms of three, 2,000 of four and 3,000 of five left no group waiting for good.
