# A request outlived its attempt, and was sent after the call had been resolved

**Found by** an independent tester, on a real node. An action gave up on its request with `orTimeout` while the provider hung before its TLS handshake. The operator found
nothing under the key and resolved the call as not applied. The provider recovered and got the request: a second charge, or a charge for a compensated saga.

**Cause.** An attempt ends with its action's stage, but the HTTP client keeps the requests that it already has. `resolve` took a recorded end to mean that nothing more could leave.

**Fix.** `Resolutions` remembers attempts that ended with a request or blocking call open, until that is over or the attempt's time-out has passed. Meanwhile "not applied"
gets 409, also if it had been waiting for that very attempt.

**Rejected.** Waiting and then recording the finding, which would be older than the request. Withdrawing the request needs a change to `Loop` and the HTTP client, for which
there was no time, and would not help one that is already on its way.

**Cost.** Such a call can't be resolved as not applied for up to its time-out. If its attempts keep overlapping, the operator may have to try several times. No format changes.

**Later.** Only the leader remembered, so a change of leader let the finding through. From format 3 the call's row says that an attempt was left open, and a new leader then waits
as it does for one whose end was never recorded. It says so too if an attempt that could not begin is counted as a failure, which had made the counts look as if every
attempt had ended. Blocking code is now waited for as long as its thread is busy.

**Later still.** A new leader could not see blocking code that ignored its interrupt on an earlier one. From format 3, a node reports such code each second to whichever leader has its call, which believes that
for 5 s. A new leader's wait of at least 10 s gives the first report time to come. It costs a small request a second for each such call.

**What is left.** A node that is paused or cut off sends no report, and `norIfThatNodeIsSilent` is expected to fail. Closing that would take a commit before each `blocking`, to record its node, and would then bar
`--not-applied` for as long as a dead node stayed down. By reading, the late request's
answer is not read, so one that is sent and answered between the look-up and `resolve` goes unnoticed. `--applied` does not wait: work done by hand is done before Skald hears of it.

**Test.** `EndedAttemptTest`, of which two cases failed before, and three more before the later changes. [The counts](put-off-action-gives-up.md) have their own.
