# Two clocks that were wrong in turn agreed

**Found** by an independent tester. A follower's clock was two days fast, and that node was killed. Half a second later the leader's clock jumped by as much. A keyed deposit applied twice, and the shard's time stayed two days ahead.

**Cause.** A peer's last reading counted for 1.5 s, whatever had happened since, and `passed` never goes back.

**Fix.** [Only readings that held together agree](../what-a-shards-time-guarantees.md#readings-that-held-together). It costs a round trip after a clock's step. A time that is already stored ahead can't be taken back, since work has fallen due by it.

**Test.** `ClockStepsTest.clocksThatAreWrongInTurnExpireAndFireNothing` failed with the leader's clock or the other follower's as the second. Five copies had been safe.
