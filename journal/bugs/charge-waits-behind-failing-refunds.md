# A charge waited behind other sagas' failing refunds

**Found by** an independent tester. With 700 refunds failing, a charge that failed three times in 0.3 s was not tried again before its deadline.

**Cause.** All of a service's failing calls shared one queue and one window, which let through ten probes a second. First retries and held-back calls were shared in the same way.

**Fix.** From format 3, each of these queues has a `CallLine` and a window for each action, and another for its undos. The line is in the spare bits of the byte that named the queue, so rows
stay where they are, and the row of totals lists the lines in use. Serving the newest due call first needed no new format, but a call gets buried when the others hang.

**Cost.** A service that is down is probed once for each line, not once for each queue. Calls of one action still share a line, as do actions beyond the fifteenth, and calls queued in format 2.

**Test.** `FailingCallsTest`. Without the fix, the healthy call had made two of its four attempts after 2 s, or one if the others hung.

`aCallIsRepeatedOnTimeThoughOthersOfItsActionKeepFailing` shows calls that share a line, and is expected to fail.

**Considered for that, and not built.** Until it succeeds, a sound call looks like a dead one, and 700 dead webhooks look like a service that is down. More probes would break the pace that such a service is promised.
A further line for calls that have failed only a few times would hold every dead call for its first tries: by calculation, 700 of them fill it for 70 s for each try, and a few new ones a second fill it for good.
Serving the youngest call first has the same limit, and needs a second order of the rows.
