# A quarantine threw away the answer to its object's call

**Found by** an independent tester, on real nodes. A slow query had an account quarantined while its charge was in flight. The bank's plain decline was lost, and the call waited for an operator.

**Cause.** A hung turn dropped every attempt of its owner, and an answer was read as the owner's code, which a quarantine bars.

**Fix.** Only the attempt whose own code has hung is dropped. Others read their answers whatever has been quarantined or paused since they began. If it was an attempt that hung, the others at its service
obey quarantines as before, or one bad reader could hang the loop once for each call.

**Cost.** None.

**Test.** `RepeatedCallsTest.anAnswerIsKeptThoughItsOwnerIsQuarantinedMeanwhile`.
