# The feed skips expired entries with no 410, if a fast clock stamped earlier ones

**Still open.**

**Found** by reading, and then shown in the simulation. It has not been run on real nodes.

**Cause.** A cursor holds a time than which no unread entry is older, and takes it from the entries that it has passed. After [a leader has followed a fast clock](now-follows-a-fast-clock.md), later entries are older than those.
A reader that stops among the misdated entries, and returns just after the later ones have expired, is taken to be in time.

**Not tried.** The cursor would need a time that two clocks agreed on, and entries don't store one.

**Test.** `FindingTest.aFollowerIsToldOfExpiredEntriesThoughAFastClockStampedEarlierOnes` is expected to fail. Its first form asked only that some later entry arrive, and passed, since stores drop expired rows at their leisure.
