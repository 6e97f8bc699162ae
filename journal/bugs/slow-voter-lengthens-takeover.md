# One slow disk makes a takeover last over 3 s

**Found by** an independent tester, who was trying [the fix for stalled disks](stalled-disk-lengthens-takeover.md).

**Harm.** A shard can't be read or written for over 3 s after its leader is lost. Nothing else is harmed.

**Promise.** With two of three replicas that run and sync, another takes over within 2 s, unless hosts are short of CPU. The slow disk here never stalls.

**Trigger.** Each sync of one survivor takes 0.25 s, under a light load of writes. The leader is frozen.

**What we saw.** Reads failed for 3.3 and 3.4 s in two runs of two, against 0.8 s with a quick disk. They failed for 3.6 s at 929b5a6eb, and 3.4 s on 0.6.0.

**Cause.** A vote may wait for the sync in progress and then for its own, so for up to 0.5 s. The first election has 0.2 to 0.4 s, and a vote that comes later was not counted.
The earlier fix times an election from the sync of the candidate's own vote, which does not help a quick candidate with a slow voter. Its entry names the counting of late votes as not tried again.

**Siblings.** With two disks at 0.45 s, a takeover kept writes waiting for 6.3 to 9.0 s, when a write otherwise took up to 1.8 s.

**A partial fix, which was undone** (32fb41e16). A candidate keeps its term's votes until it leads, follows or sees a later term, also while it asks for pre-votes again.
This is safe, since a pre-vote changes neither its vote nor its log: to Raft's rules it is a candidate whose timer has yet to fire. No message changes.

**That alone failed the unit test.** The voter released its vote together with its grants of the later pre-votes. The test's network reorders, so a grant came first, and the candidate left the term that it had just won.
A voter now refuses a pre-vote from the candidate for which its vote is still being synced.

**Why it went.** With it, `SlowHostTest.nothingMovesWhenAllAreSlowOrWhenOnePausesNowAndThen` failed in six runs of six, with its seed shifted in five: a node was judged slow when all disks were. Without it, all six passed. We did not trace that.

**Test.** `checks/finds/slow-voter-lengthens-takeover` is expected to fail.

**Open.** Even with that fix, reads failed for 2.8 s, in two runs of two. By reading, the takeover still waits for the slow disk at each step: the pre-vote's answer, the new term, the vote and the opening entry. Each may first wait for a sync in progress.
Writing the term and the vote at once, and answering a pre-vote without waiting for the disk, would save some of that. We tried neither.
