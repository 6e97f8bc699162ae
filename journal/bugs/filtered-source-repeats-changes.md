# A filter made the exactly-once source repeat changes

**Found by** an independent tester. A transform dropped the last change of a poll, and after a restart the topic had 1, 2, 3, 2, 3, 5.

**Cause.** Only the last record had the new place, and Connect saves no offset for a dropped record.

**Fix.** With a transform, each page ends with a heartbeat. Each task also begins with one, and fails if that is dropped, before it has written a change. Such a connector used to run and write nothing.

**Cost.** One small record for each poll.

**Tests.** `SkaldSourceTaskTest.aTransactionHasAWholePageAndItsPlaceWhateverATransformDrops` and `aTransformThatDropsHeartbeatsFailsTheTask`.
