# A node's repeated work could end in silence

An independent reviewer (a model) read that the archive's shipper and the Kafka sink's admission catch only some throwables. We went through every long-lived
thread of a node and of the sink. None of these failures was seen on a real node.

| thread | after an unforeseen throwable | now |
| --- | --- | --- |
| The chores: reloading tokens, timed backups, vitals and six more | The executor cancelled that chore, and logged nothing. A revoked token would then have worked until a restart. | `Chore` logs it, and the next run comes as usual. |
| The watchdog | Part of its round was unguarded, so it could end. | The node halts, since nothing else frees a loop from a handler. |
| The archive's shipper | An `Error` ended it. | It counts as a failed attempt. |
| The sink's admission | `Pipeline` already failed the task. | The same. |
| Loops and storage | The node halted. | The same. |

**Rejected.** Halting for all of them, as the reviewer proposed. What breaks a chore or the shipper, such as a missing class or an odd file, is much the same on
every node, so that would trade a late backup for the cluster.

**Test.** `ChoreTest`.
