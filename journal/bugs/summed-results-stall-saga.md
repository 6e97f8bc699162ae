# Adding up a wide stage's results stalled its saga

**Found** by an independent tester, on a real node. A saga made 95,000 payments, and was quarantined as its plan added up their results. No release had this bug.

**Cause.** [An earlier fix](final-results-halt-every-node.md) read each result by itself. The watchdog excuses one long read, but charges short ones, since a handler may make those without end.

**Fix.** A read that can't be repeated without end is refunded: `UserCode.useShardOnce` has the watchdog take its time off that period's charge. A refund is not carried over, so it hides no later hang.
`PagedResult` reads its row at most once for a plan's function. If the value could be changed, it keeps the bytes to decode again, and those count towards the function's limit of memory.

**Rejected.** Reading ahead in batches only moves the limit, since a batch that is small enough for memory is too short to be excused.

**Cost.** The loop is busy while the results are read, as in 0.4.0. Decoding them still counts towards `handlerTimeout`.

**Test.** `ReactorTest.aTurnIsNotBlamedForShortReadsThatAreRefunded` and `aRefundBuysNoTimeForALaterHang`. Only the tester's check runs a whole saga under the real watchdog.
