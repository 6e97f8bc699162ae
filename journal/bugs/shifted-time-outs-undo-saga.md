# A build that moved time from one wait to another undid running sagas

**Found by** an independent tester, on real nodes. A build swapped an hour and five seconds between two waits. All 20 sagas that then skipped the second were undone
just after their signal got 200. It is what [the earlier fix](longer-wait-undoes-saga.md) left.

**Cause.** `Deadlines.followsPlan` compared only the sum, so the new time-out was taken off a deadline that had the old one in it. A lengthened wait that began was cut short.

**Fix.** From format 3 a saga with waits stores a hash of their time-outs, and follows the plan only if that agrees too. A saga without the hash is still judged by the sum,
but a wait that is skipped or begun always leaves it the plan's deadline and its later waits, counted from then.

**Rejected.** That floor for every saga: it would lengthen deadlines that no build has touched. Never shortening the deadline of a saga without the hash: one that
0.2.0 began would hold its stock for a skipped wait's whole time-out.

**Cost.** Eight bytes in the row of a running saga that has waits. A saga from before format 3 may be undone later than its plan says. If a build shifts its times
and keeps their sum, it can still lose the unused part of an earlier wait, though never the plan's own deadline.

**Test.** `ShiftedTimesTest`, which failed before.
