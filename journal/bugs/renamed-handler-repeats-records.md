# The sink applied records again under a renamed handler

**Found by** an independent tester. A task failed, the next build renamed its handler, and 100 of 100 later deposits were applied twice.

**Cause.** A record's idempotency key ended in the handler's name.

**Fix.** From format 5 the key also names the connector. The leader reads all of the object's keys for that record (`KeyedRecords`), and a call repeats one with the same connector or the same handler.
A connector's own repeat gets the first outcome whatever its body, where a changed converter used to make a dead letter of an applied record.

| option | why not |
| --- | --- |
| Drop the handler from the key. | Two sinks may give one topic to two handlers of an object, and the second's calls would vanish. |
| Put the connector's name in its place. | A connector that is made again under another name would repeat everything. |
| Take any of 0.4.0's keys for the sink's own. | They name no sink, so this too would swallow a second sink's calls. The task fails instead, until `skald.former.handlers` says whose they are. |

**Not covered.** A changed `skald.object` or record key is another receiver, which would need a ledger, and a commit more for each record. So is a change of both the name and the handler, unless it is declared: it looks just like a second sink.
Connect shows a task only the timestamp that transforms have left. Without it in the key, a topic that was made again would have its records taken for repeats, and lost.
With a plugin of 0.4.0, or at format 4, a replay is stopped only if a new leader's build lacks the first handler.

**Cost.** One short range scan for each of the sink's calls, which was not measured, and 23 bytes in each key. Other calls gain two comparisons of a prefix.

**Tests.** `PipelineTest`: `aRecordKeepsItsOutcomeUnderAnotherHandlerValueOrName`, `anOperatorSaysWhoseAKeyOfFormat4Is` and `twoSinksGiveOneRecordToTwoHandlers`.
