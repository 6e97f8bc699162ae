# Beside two slow disks, a shard is handed over and given up without end

**Found by** an independent tester, who was trying [the fix for stalled disks](stalled-disk-lengthens-takeover.md). That fix made it worse.

**Harm.** After one brief fault, a shard stops for about 6 s every 10 to 20 s, for as long as the disks are slow. Nothing is lost.

**Promise.** A shard needs two of its three replicas to run and sync. Here all three do.

**Trigger.** Two of three disks take 0.45 s for each sync, and one of those nodes stands still for 1.3 s, so that its shard gets another leader.

**What we saw.** All three runs had hand-overs that ended with "its log is not syncing". In the check's run, one key paused eight times in 80 s, for 5.3 to 6.7 s each, and leaders yielded 12 times.
With the same disks and no pause of the node, no key waited for 3.5 s and no leader yielded.

Before the fix, at 929b5a6eb, a hand-over to a slow node also cost about 5 s. But it could succeed. One run settled after its first, and the other had four pauses and one yield, so it fails the check too.

**Cause,** by reading and the nodes' logs. `LeaderState.holdsOthersUp` makes a new leader yield if its first sync is 0.3 s behind one follower's.
A quorum without it needs the other follower too, which is as slow, so nothing is gained. The quick node then [needs several elections](slow-voter-lengthens-takeover.md) to collect a slow vote.
`LeaderPlacement` hands the shard back, since the slow node is no slower than the other follower, and it yields again.

**Siblings,** not run: three slow disks of five. A leader also gives any hand-over only 0.3 s, which is less than the successor needs to sync its vote.

**Test.** `checks/finds/slow-leader-yields-without-end`.

**Open.**
