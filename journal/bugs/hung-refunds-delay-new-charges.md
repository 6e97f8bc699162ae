# One action could take all of its service's threads

**Found** by an independent tester, in two forms. While a blocking SDK's refunds hung at 100 a second, 1,825 of 4,000 sound sales took over a second (`hung-refunds-delay-new-charges`).
While a read with a default hung, over half of the sales were undone, since their required step at the same service waited behind reads that nobody wanted (`abandoned-reads-undo-sound-sagas`).

**Cause.** Each action and each undo has a window of its own, but all shared one pool and one queue of 512 threads. One window is as wide as that.

**Fix.** Each action, and each undo, is a *lane* of the pool, with its own queue. A lane gets a thread only while it has fewer than are free, and a thread that comes free goes to the waiting lane that has fewest.
The pool has 1,024 threads, so a lone action still has 512, a second that hangs leaves 256, and so on.

**Cost.** A service with several hung actions can have twice as many threads as before. A blocking call looks up its lane by name.

**Test.** `BlockingTest.lanesThatHangLeaveThreadsForAnotherAndThenCatchUp`. The simulation has no pool of threads.

## Not built

- **A pool for each action.** Threads would grow with the number of actions, when a whole service hangs.
- **Ending a read's attempt at its `within`.** That is a time-out, which narrows the window, so a read with a slow tail of over a quarter would lose all its answers. It would also do nothing for refunds.

An abandoned read therefore still keeps its permit under a declared limit in flight, until its attempt times out. Permits have no lanes.
