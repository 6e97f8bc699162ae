# `skald retry` stopped at an object's first 1,000 items

**Found by** an independent tester, on real nodes. 1,000 of 1,200 payouts were sent, and the command reported success.

**Cause.** The retry ran in one turn, and silently stopped at a page or at a full batch.

**Fix.** `Retries` goes through all items over as many batches as it needs, and answers at the end. A cursor would have needed a new request, and a loop in every client.

**Cost.** If that takes over 15 s, the answer is 503 while the pass goes on.

**Test.** `RepeatedCallsTest.aRetryReachesEveryCall*`, which failed before. The tester's script gives 1,200 failing calls 100 s to be listed, which was
twice too little on shared cores, where some 1,100 were. It passed with 300 s.
