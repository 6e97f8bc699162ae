# A starting node took a revoked token

**Found** by an independent tester. A token that was revoked during a slow start made up to 10 writes, 6 s later.

**Cause.** The files were read before the log was recovered, and next a second after the port had opened. A pause or a sleep had the same effect.

**Fix.** No request is judged by a reading that is over two seconds old, by either clock: it reads the file first (`TokenFile.keepFresh`). Reading once more before the port opens would have left the pause and the sleep. It costs a request four readings of a clock.
A suspension that stops both clocks shows only when the wall clock is set, or at the next second's reading.

**Test.** `TokenFileTest.noReadingCountsForOverTwoSeconds`, and the check of this name, which failed before.
