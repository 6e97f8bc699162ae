# A handler that ran out of memory was run by leader after leader

We found it ourselves. With `PoisonTest` on a starved core, the handler that asks for too much ran 17 times.

**Cause.** The JVM collects its whole heap before it refuses. That outlasted an election, and the quarantine was lost with the open batch. A replica
remembered a hang across its terms, but not this. The opposite mistake was made too: a handler that merely met a heap that others had filled was
quarantined.

**Fix.** A replica remembers both, on the loop or beside it, so each runs the handler once at most. A handler that has allocated little, and finds
less than a quarter of the heap free, is only told to try later.

**Cost.** A handler that asks for too much while the heap is also full is not quarantined until the heap has room.

**Test.** `OutOfMemoryTest`.

**On the way.** The first fix missed a handler that runs beside the loop, whose outcome is dropped with its leader.
