# `turn.now()` followed a fast clock while a shard had two replicas

**Found** when [the clocks were designed](../clocks.md#two-clocks-that-disagree), and left. An independent tester also saw it in 12 turns during splits, with all three nodes alive.

**Cause.** Of two clocks that disagree, the later was taken, since a delay that starts from the earlier could end early. Handlers store that time.

**First fix.** The stopwatch for calls' keys bounds how much time can have passed since the clocks last agreed, to within a minute. A clock beyond that bound is the wrong one, so the other is used exactly.
That left smaller errors, the moment after a leap or a split, and every new leader beside a dead node. Followers never heard each other, so the stopwatch had no witness.

**Fix.** The clock now says whether it is certain, and no longer guesses for handlers.

- A replica whose clock is over a second from a peer's sends its readings to both peers twice a second, in a frame that 0.2.0 already takes. So the next leader has its witness.
- If that witness's monotonic clock has kept within 250 ms of the leader's, the upper bound needs no minute of slack.
- There is a lower bound too: the last certain time carried forward, or the time of the last commit. A clock below it is the slow one.
- When a doubt begins, the leader runs no turns for up to 300 ms. With three live nodes the third clock ends it by then.
- If it lasts, `turn.now()` gives the turn up, as a read that is not ready does. A client gets 429, and stored work is tried again. Catching the exception does not help.

**Cost.** With one replica down, another's clock over a second out, and no history to tell which, handlers that read the time stop, even if the wrong clock is slow and the old guess was right.
That is so after a restart of either live replica, after a split or a move, if the clock went wrong within about four seconds before the leader died, or if it drifts away gradually. An error of under a second is still followed.

**Not built.** A third opinion from a node outside the shard. A cluster of three has none, and in a larger one the dead replica is rebuilt after `rebuildAfter`.

**On the way.** The random test of sleeps and restarts broke the first version twice. It added to the bound whatever the witness's monotonic clock had gained, which a sleep of the witness can hide; any gain now brings the minute back.
And just after a suspension, a dead node's old reading sided with the leader, and that was saved as an agreement; a peer that is newly ahead now puts the next agreement off until old readings have lapsed.
The old test asked a leader that had only ever seen two clocks to pick the right one, which nothing can. Its successor asks for doubt until the third is heard.

**Tests.** `WrongClockTest.aNewLeaderBesideADeadNodeKnowsWhichClockIsWrong` and `whileNothingShowsWhichClockIsWrongOnlyWorkThatNeedsTheTimeWaits`, and `ShardClockTest`.
