# A sender's later events passed its retried ones

**Found** by an independent tester, in [an unreleased fix](slow-handler-reorders-retried-events.md). A slow handler applied 1, 21, 2, 22, 3.

**Cause.** Retried events were parked in one shared queue, and a new event looked only for its sender's own.

**Fix.** The shared queue is gone: an event is only ever parked in its sender's. Having new events join the shared queue was rejected, since one that throws would hold up other senders.

**Cost.** Between senders, the order of refusal holds only for each one's first parked event, and not if that fails or is paused. Format 5 [keeps both orders](slow-handler-reorders-retried-events.md).

**Test.** `ParkedEventsTest.aSendersLaterEventsWaitBehindItsRetriedOnes`.
