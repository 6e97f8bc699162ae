# The upgrade check did not count messages on their way, or refused ones

**Found** by us, by reading, and then shown in the test kit with a link that held its parcels. A build without the message's handler was accepted.

**Cause.** The check counted rows at receivers, one shard after another, and left out outboxes and refused messages.

**Fix.** In its last phase, when no more such messages can be made, each shard also counts what it has sent and not had confirmed. The check then needs two clean passes in a row: what the first did not find in an outbox
had been committed by its receiver, where the second finds it. Counting outboxes in the first phase too would never end under load. Refused messages are counted, so dismiss or retry them before removing their handler.

A signal that waits for a version of a plan is still not counted. That version [may never come back](signal-for-retired-plan-holds-saga.md), the saga's time-outs go on, and the signal is listed.

**Cost.** One more pass, and only if the build drops some part. A shard with over 4 MiB unconfirmed makes the check wait.

**Test.** `MessagesAcrossBuildsTest.aBuildThatCouldNotTake*`. The second pass has no test of its own.
