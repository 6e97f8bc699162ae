# One death during a move stopped the shard

**Found by** `MovingTest.aMoveHealsUnaidedWheneverOneNodeDies`, when an unrelated change shifted its seeds. On 1,500 seeds of that case, five failed.

**How it showed.** The leader died a moment after its last batch had committed. The next group was announced, and then waited for the dead node, though three of the four nodes were sound.

**Cause.** A follower had heard that the leader held the last batch, and the newcomer had yet to learn of its commit. After 400 ms the follower counted the dead leader and itself as the quorum of holders.
The newcomer was then no founder, so it started under the restart guard, and needed both peers. Left alone, the old group would have elected a leader at 800 ms, and that would have brought the newcomer level.

**Fix.** A holder counts only while it still answers. After 3 s a silent one counts as before, since the old group may have no quorum left, and `assume-lost` can mend only the next one. The rule only ever delays an announcement, so the argument for safety stands.

**Cost.** None without a death. No seed of the 1,500 fails now, or takes over 2 s.

**Test.** `MovingTest.aLeaderThatDiesBeforeTheNewcomerHasTheLastBatchIsReplacedFirst`.
