# An internal version shut out the signals of older sagas

**Found** by an independent tester, on a real node. After a deploy added an `internal()` version 2, sagas of the open version 1 got 404 for their payments' webhooks.

**Cause.** A saga counted as internal if the newest version was.

**Fix.** Its own version decides, for signals, cancels and repeated starts. A new start goes by the version that it is routed to. It costs nothing.

**Test.** `SagaStatusTest.aNewerInternalVersionShutsOutOnlyNewSagas`.
