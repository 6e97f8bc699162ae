# A request outlived its attempt, and was sent after the call had been resolved

**Found by** an independent tester, on a real node. An action gave up on its request with `orTimeout` while the provider hung before its TLS handshake. The operator found
nothing under the key and resolved the call as not applied. The provider recovered and got the request: a second charge, or a charge for a compensated saga.

**Cause.** An attempt ends with its action's stage, but the HTTP client keeps the requests that it already has. `resolve` took a recorded end to mean that nothing more could leave.

**Fix.** `Resolutions` remembers attempts that ended with a request or blocking call open, until that is over or the attempt's time-out has passed. Meanwhile "not applied"
gets 409, also if it had been waiting for that very attempt.

**Rejected.** Waiting and then recording the finding, which would be older than the request. Withdrawing the request needs a change to `Loop` and the HTTP client, for which
there was no time, and would not help one that is already on its way.

**Cost.** Such a call can't be resolved as not applied for up to its time-out. If its attempts keep overlapping, the operator may have to try several times. No format changes.

**What is left,** by reading. Only the leader remembers, so a change of leader within that time-out lets the finding through. A blocking call that ignores its interrupt
is not waited for beyond the time-out. And the late request's answer is not read, so one that is sent and answered between the look-up and `resolve` goes unnoticed.

**Test.** `EndedAttemptTest`, of which two cases failed before.
