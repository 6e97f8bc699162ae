# The Kafka sink applies records twice when their handler is renamed

Found by an independent tester. 0.4.0 has it too.

**Harm.** Money is made, in silence: 100 of 100 deposits are applied twice.

**Promise.** `kafka.md`: the sink makes each record a call "once in effect", and after a failure, "Mend the cause and restart the task". The page says that the key includes the handler, but warns only about transforms.

**Trigger.** `skald.handler` changes while records beyond the committed offset have been applied. That is the usual state of a failed task, since other keys go on.
A rename alone can do it, since it fails the task: under load on three nodes, `skald upgrade` and then the new name left 16 and 19 too many of 500,000 deposits, in two runs of three.

**Cause.** `Delivery.idempotencyKey` ends in the handler's name, so a replayed record has a new key. Webhooks had the same bug, in `renamed-webhook-applies-event-twice`.
