# A paused leader sent a call that an operator had resolved

**Found by** an independent tester, on real nodes. A leader was paused during a retry's TLS handshake. The call was resolved as not applied at the next leader, and the old one
then woke and sent it: a second charge, or a charge for a compensated saga.

**Cause.** `resolve` waited only for its own leader's attempts. The old leader can't withdraw in time, since it may read the handshake before it hears that it has been replaced.

**Fix.** An attempt may send only within its time-out, or 10 s if that is longer, of its mark, which came before any later leader took over. So for that long a new leader answers
"not applied" with 409 if the call has an attempt whose end was never recorded, and says when to look again.

**Rejected.** Waiting out that time and then recording the finding, or answering 429, which the command repeats by itself. The old leader may send during the wait, and the
finding would be older than the request.

**Cost.** Such a call can't be resolved as not applied for about 10 s after a change of leader. No format changes.

**What is left.** The new leader goes by its own build's time-out, so a deploy that shortens one of over 10 s shortens the wait. Attempts that a build could not begin count as
failures, and exactly as many of those as of lost attempts hide them.

**Test.** `RepeatedCallsTest.aCallIsNotTakenAsUnapplied*`, which failed before, and `aNewLeaderResolvesAtOnce*`.
