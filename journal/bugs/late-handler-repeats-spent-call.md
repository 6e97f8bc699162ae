# A late handler repeated a payment that had given up

**Found by** an independent tester, on real nodes. One query of a second made Skald send a payout limited to one attempt again, ignore a `Retry-After`, and deliver a refused event.

**Cause.** A quarantine that ended by itself was lifted with the operator's own request, which retries everything.

**Fix.** `Request.Lift` (format 3) and the leader's own lifts retry neither calls nor refused messages. A gateway no longer repeats an operator's retry by itself. An
attempt of which nothing could run, in quarantine or under a build that lacks the action, is no longer counted.

**Cost.** Until every node has been upgraded from 0.2.0, a late handler on the loop stays in quarantine, since an older leader has no safe request for it.

**Test.** `RepeatedCallsTest.aHandlerThatReturnsLate*` and `aBuildThatLacksAnAction*`, which failed before. The simulation had never let an abandoned handler return.
