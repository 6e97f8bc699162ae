# A batch on a thread pool stalls after a few failures

**Open.** **Found by** an independent tester, on real nodes. Six lines of "reserve, then confirm" ran on two threads, with fixed keys. Two reserves and a later line's confirm got a 503 each.
The call stalled until an operator resolved it. 0.2.0 finished in 0.6 s. A loop that goes on past a failed line, and throws at the end, does the same. Nothing is applied twice.

**Cause.** On the retry both threads wait for new confirms. Those are held, since a saved request to that path is in doubt, and so no thread ever reaches its line.

**Not fixed.** The new key looks just like the saved one after a deploy has renamed it, and sending that would charge twice. We have no way to tell them apart.

**Test.** `BlockingRequestsTest.aWorkerThatMustFinish*`, which is expected to fail.
