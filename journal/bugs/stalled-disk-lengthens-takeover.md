# A stalled disk cost a takeover more than the stall

**Found by** us. An [earlier look](crossed-pre-votes-split-vote.md) had blamed the stall alone, and the promise of 2 s excepted any stalled disk.

**How it showed.** We killed the leader in `Group`, and stalled one disk at a random moment around the election, on 400 seeds for each length of stall. With five copies, where that disk is not needed at all, a takeover took up to 2.2 s.

**Causes.**

- A commit includes the leader's own sync. A winner whose disk stalled on its opening entry held the group for a whole second before it yielded.
- An election's time ran while the vote was still waiting for its sync. The voter then released its vote together with a pre-vote of its own, and could depose the leader that it had just elected.
- A leader yielded to any follower that was ahead of its disk, even if the third was dead. The election that followed needed the same disk.

**Fix.** A leader yields only if a quorum could go on without it, and does so after 0.3 s if its term has yet to open. An election's time counts from when the vote is synced.

| virtual ms, worst of 400 seeds | before | after |
| --- | --- | --- |
| Five copies, syncs of 20 to 40 ms, one disk stalls for 3 s: the takeover | 2,190 | 1,463 |
| Three copies, quick disks, a stall of 0.5 s: the takeover | 1,815 | 1,285 |
| The same, a stall of 3 s: from its end to the takeover | 189 | 12 |
| The same, with syncs of 20 to 40 ms | 351 | 219 |
| Three copies, quick disks, both survivors stall for 3 s: from its end | 230 | 230 |

**What no fix can do.** With one of three dead, a write must be synced on both other disks before it is acknowledged. So the shard waits for as long as either stalls, and the manual now counts a replica as up only while its disk syncs.

**A wrong first version** counted only the followers that the leader hears. A leader with a stalled disk and one cut link then stayed for 5 s, though the other two could have gone on. A follower that answers another now counts too.

**Not tried again:** counting a vote that comes after its election has timed out. It would save two syncs, which is most of the 219 ms.

**Cost.** None on a commit's path. Nothing was timed on real disks, which we can't stall at will.

**Tests.** `ElectionTest`: the two cases named `aStalledDisk...`, `aLeaderWhoseDiskStallsStaysIfTheOthersNeedThatDisk`, and `itYieldsIfOnlyItsLinkToTheThirdIsCut`, which guards against the wrong version.
