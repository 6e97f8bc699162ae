# With a slow clock and a node down, no failed call was repeated

**Found by** an independent tester, by reading, and then shown in the simulation: with one of two clocks ten minutes slow, a charge that had got one 429 was not tried again.

**Cause.** Retries fell due by the time that two clocks have passed. That time never goes back, so it stands still until the slow clock has caught up with it, or the third replica returns.

**Fix.** A clock that is behind the last commit is [known to be the wrong one](now-follows-a-fast-clock.md). When the time by the other is over 2 s ahead of the time that two have passed, calls' retries are
both counted from it and fall due by it. With sound clocks nothing changes.

**Not built.** Letting that time drive everything. Schedules, deadlines and the expiry of keys are promised the word of two clocks, and a retry that came early would only be a retry. For the same reason a refused
action stays listed by two clocks. Handlers that threw share their timers with deadlines and schedules, so their retries are still late by up to the clock's error.

**Cost.** If the slow clock has caught up with the shard's time, and a restart then leaves it in doubt which clock is wrong, the retries that were waiting are late by the error, once.

**Test.** `UnknownChargeTest.retriesKeepTheirPaceWhileASlowClockHoldsTheShardsTimeBack`. It has not been run on real nodes.
