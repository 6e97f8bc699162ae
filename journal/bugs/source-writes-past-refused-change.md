# The source wrote past a change that the broker refused

**Found by** an independent tester. Without exactly-once support, a topic held an object's changes 1, 2, 4 and 5 when the task failed at the third.

**Cause.** The task handed Connect whole pages. A broker's refusal comes when later records are already queued, and the producer sends those.

**Fix.** `Outflow` hands over waves with at most one change of each object, each once `commitRecord` has confirmed the last. A transaction fails whole and needs no waves, and they would do harm there: each wave would be committed with the place before its page.

Connect does not tell a task whether it has transactions. `exactly.once.support=required` is checked only when a connector is configured, and the manual never asked for it. But `ExactlyOnceWorkerSourceTask` confirms writes on the polling thread, after its commit, while `WorkerSourceTask` confirms them in the producer's callback. So each task begins with a heartbeat, and keeps to waves unless that is confirmed on its own thread.

Sending only large changes alone was rejected, since size is not the only reason for a refusal.

**Cost.** Without transactions, one object gets one change into the topic for each round trip to the broker.

**Test.** `SkaldSourceTaskTest.aChangeWaitsUntilItsObjectsLastIsWritten`.
