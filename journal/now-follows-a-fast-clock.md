# `turn.now()` followed a fast clock while a shard had two replicas

**Found** when [the clocks were designed](clocks.md#two-clocks-that-disagree), and left. An independent tester also saw it in 12 turns during splits, with all three nodes alive. It is mended in part.

**Cause.** Of two clocks that disagree, the later is taken, since a delay that starts from the earlier could end early. Handlers store that time.

**Fix.** The stopwatch that came later for calls' keys bounds how much time can have passed since the clocks last agreed, to within a minute. A clock that is beyond that bound is the wrong one, and at most one
is wrong, so the other is used exactly. We first thought of using the bound itself, which would have left `turn.now()` a minute ahead.

**What remains.**

- A leader that has never seen the clocks agree has no bound. That is so for a new leader beside a dead node, and for the first moments after a split. `aClockThatWasFastBeforeItsLeaderBeganIsNotFollowed` is expected to fail.
- An error of under a minute is followed, and so is any leap until the next round trip.
- A machine that was suspended takes its old readings for fresh ones until it hears from a peer. `aLeaderThatWasSuspendedIsNotBehindBeforeItHearsFromAPeer` is expected to fail.

Two ideas are untried. A leader could run no turns for up to half a second while it has only two clocks that disagree, which would cover splits and leaps. And a turn that reads the time could wait for as long as the doubt lasts,
which is the only complete answer, but stops such handlers when one node is dead and another's clock is merely slow.

**Test.** `ShardClockTest.aClockThatHasLeaptAheadOfTheOnlyOtherIsNotFollowed`. The random test of sleeps and restarts beside it checks that the new rule is never behind.
