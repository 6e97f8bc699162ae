# A sink's start of a saga can pass a record that `assume-lost` has lost

**Found by** an independent tester, on real nodes with a real broker and worker. An earlier tester had suspected it from the code.

**Harm.** A saga runs with a later record's input. An id is never free again, so the rewind can't apply the lost record, whose saga had completed: it can only become a dead letter. The sink fails only afterwards.

**Promise.** `docs/kafka.md`: the sink applies each record "in its key's order within a partition", and after a loss "sinks fail until you rewind them", and "The lost records are applied again, in order."

**Trigger.** Rare. `assume-lost` loses a start, while the sink is still trying a later record with the same key and another value.

**Seen.** With four sinks, 17, 6 and 0 of 48 sagas ran with the later input before any rewind, in three runs. With one sink, 2 and 0 of 12 did. When the later records came after `assume-lost`, none did (one run). It is a race, so one pass proves no fix.

**Cause,** read. `SagaTarget.send` asks for the history once, and then sends starts that name none. `SagaRun` repeats each for 3 s, in which the shard can come back in a new history. A batch of calls names its history, and is refused.

**Siblings,** read. A node checks a batch's history only as it arrives, and not at the shard, so a batch that waits there for a leader could pass too.

**Test.** `checks/finds/saga-sink-passes-lost-start`.

**Fix.** A start names its history, as a batch does. A stream names it as it opens, and the node checks it at every message. The sibling was no bug: `Gateway.isOfEarlierHistory` fails a request that waits there across a change of history.
The sink still asks for the history before each batch, since a node of 0.6.0 ignores the name. Sending each start only once would have narrowed the race, but not closed it.

**Cost.** One comparison for each message on a stream.

**Test.** `SagaStreamTest.aStartForAnotherHistoryNeverReachesTheCore`, on the stream and off it.
