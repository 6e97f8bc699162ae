# Beside two slow disks, a shard is handed over and given up without end

**Found by** an independent tester, who was trying [the fix for stalled disks](stalled-disk-lengthens-takeover.md). That fix made it worse.

**Harm.** After one brief fault, a shard stops for about 6 s every 10 to 20 s, for as long as the disks are slow. Nothing is lost.

**Promise.** A shard needs two of its three replicas to run and sync. Here all three do.

**Trigger.** Two of three disks take 0.45 s for each sync, and one of those nodes stands still for 1.3 s, so that its shard gets another leader.

**What we saw.** All three runs had hand-overs that ended with "its log is not syncing". In the check's run, one key paused eight times in 80 s, for 5.3 to 6.7 s each, and leaders yielded 12 times.
With the same disks and no pause of the node, no key waited for 3.5 s and no leader yielded.

Before the fix, at 929b5a6eb, a hand-over to a slow node also cost about 5 s. But it could succeed. One run settled after its first, and the other had four pauses and one yield, so it fails the check too.

**Cause,** by reading and the nodes' logs. `LeaderState.holdsOthersUp` made a new leader yield if its first sync was 0.3 s behind one follower's.
A quorum without it needs the other follower too, which is as slow, so nothing is gained. The quick node then [needs several elections](slow-voter-lengthens-takeover.md) to collect a slow vote.
`LeaderPlacement` hands the shard back, since the slow node is no slower than the other follower, and it yields again.

**Siblings,** not run: three slow disks of five. A leader also gives any hand-over only 0.3 s, which is less than the successor needs to sync its vote.

**A first fix was not enough.** It let a new leader yield early only to a whole quorum that was ahead. Its unit test passed, but the check then failed once in three runs, with seven pauses of about 6 s and nine yields.
We logged the rule's inputs, and saw the other rule fire, the one for any sync that has waited a second: the waits were 1,010 and 1,060 ms, in an open term, and a whole quorum had been ahead for only 0.3 s.
A write waits for the sync in progress, and by reading also for a seal and the end mark if the log was idle. So one of two equally slow disks can be two syncs behind the other.

**Fix.** One condition guards both rules. A whole quorum must be ahead, and for four times as long as its own sync took, since an election costs it two votes, an opening entry and the write again. A lead of a second is always enough.
A follower behind a cut link counts as ahead if it answers the other. [Late votes](slow-voter-lengthens-takeover.md) count too, which shortens each election.

**A wrong second version** had no limit of a second. It took a follower's single stall of 0.65 s for its usual pace, and kept a leader through a stall of 2 s. `SlowHostTest` caught that.
With the limit, disks that take over half a second for every sync may still yield to each other. We did not run that.

**Cost.** None on a commit's path. A leader whose disk has really stopped stays longer beside a slow follower: until a second after that follower has synced, where it was 1 s in all. Beside quick followers it yields as before.
A hand-over to a slow node still pauses its shard once, for some seconds. The check passed twice of twice, with no yield and one pause each, of 5.3 and 6.2 s.

**Tests.** `ElectionTest.aLeaderStaysIfAnElectionWouldTakeLongerThanItsSync`, `aSlowSuccessorStaysIfAQuorumWithoutItIsAsSlow` and `aFollowerThatStalledOnceDoesNotKeepAStuckLeader`, and `checks/finds/slow-leader-yields-without-end`.
