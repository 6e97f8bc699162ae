# Pre-votes that crossed split the vote

**Found by** us, in [a test that passed by luck](../lucky-tests.md).

**How it showed.** A stall released both survivors' pre-votes together. Each granted the other's, both stood in one term, and the election had to time out.

**Fix.** A pre-candidate refuses a rival that has the same term and log, and a higher node number. We first used the shard's order of preference, but that can change within a group, so each could have refused the other for ever. Only pre-votes change, so safety is not touched.

**It was not what makes takeovers long.** We killed a node on 60 seeds, beside a peer whose disk is 60 times slower and also stalls. Four takeovers took 2.2 to 3.2 s, and with the fix the same number took 2.2 to 3.1 s. In each, one sync of that disk took over a second, and no vote or commit can do without it. So `SlowHostTest` is right to allow more than 1.5 s only where the disk stalls.

**Tried and dropped.** That second run also counted a vote that came after its election had timed out. It saves one round of syncs at the most, and lets a replica lead that is no longer a candidate.

**Still untraced:** the gaps of 2.1 and 2.8 s on real processes in [the final check](../final-check.md).

**Test.** `ElectionTest.preVotesThatAStallReleasesTogetherDoNotSplitTheVote`.
