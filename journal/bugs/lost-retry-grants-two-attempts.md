# A retry whose answer was lost granted two attempts

**Found by** reading, beside `late-handler-repeats-spent-call`.

**Cause.** The command repeated any request that got 503 or no answer. A retry is not safe to repeat: if the attempt that it granted has given up
meanwhile, the second copy grants another, to a service that may have no idempotency keys.

**Fix.** `Transport.sendOnce` repeats only while nothing can have been done. The command otherwise exits with 3.

**Cost.** During a change of leader, an operator may have to look at `skald stalled` and ask again.

**Test.** `OpsTest.aRetryThatMayHaveRunIsNotSentAgain`, which failed before.
