# An attempt that had timed out went on, and paid

**Found by** an independent tester, on real nodes. A chain of fetches outlasted the time-out. The operator had the call repeated under a new key, and then the old chain wrote too.

**Cause.** The handle was never closed, and each fetch or piece of blocking work got a whole time-out of its own.

**Fix.** Each piece gets only the time that the attempt has left, and asking for one after that throws. A failed stage would not do: an action that polls again at every
failure would spin.

**Cost.** None.

**Test.** `RepeatedCallsTest.anAttemptThatHasTimedOut*` and `anAttemptThatHasEnded*`, which failed before.
