# A machine that had slept took old clock readings for fresh ones

**Found** when [the clocks were designed](../clocks.md), and left.

**Cause.** Readings are aged by the monotonic clock, which stands still in a sleep. Two old readings then outvoted the leader's own wall clock, though that was right. If the wall clock had stood still too, as in a
suspended virtual machine, it and one old reading outvoted a peer's new one for up to 2.5 s. Either way `turn.now()` was in the past.

**Fix.** All earlier round trips stop counting when the machine's wall clock leaps a second ahead of its monotonic one, or when both of a peer's clocks leap alike. The time is then
[in doubt](now-follows-a-fast-clock.md) until a peer has answered a new frame.

**Cost.** After a step forward of its own clock, a leader runs no turns until its next heartbeat is answered.

If both clocks stood still, nothing on the machine shows it before a peer's frame arrives. That case has [a note of its own](suspended-leader-commits-past-time.md).

**Tests.** `ShardClockTest.aLeaderThatSleptTakesNoOldReadingForFresh` and `aLeaderThatWasSuspendedIsNotBehindOnceItHasHeardAnyPeer`.
