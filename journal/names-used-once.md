# Keys from names that are used once

## The problem

A restore loses the work that followed its backup, but the payment provider remembers it. When a client repeats a lost purchase, the restored
cluster must send the same idempotency key, or the card is charged twice. When the purchase is new, it must send another, or the goods are free.

Release 0.3.0 let ids be reused after the retention, so an id alone could not say which it was. It hashed the request's body, a count of the id's uses, an
era in which those counts were kept, and the call's place among its siblings. It searched inputs for the turn's time, and sorted calls by their bodies.
Each part was added for a bug, and had bugs of its own. At the release, 18 tests of restores were marked as expected to fail, and
[the notes on bugs](bugs/README.md#restores) had 38 entries on restores. Those about keys share one cause: what the code needed to know was lost with the old cluster.

## The decision

Identity is declared.

1. A saga's id, and a handler's name for a call, are used once, for ever.
2. A call's key is a hash of the shard's permanent secret and the call's name. A call with no name has a random key.
3. After a restore, a call that the lost cluster may have made is sent only if its key is known and its service still remembers keys from the time of the backup. Any other is listed.

## What else was considered

None of these was built, so they have no numbers.

| option | why not |
| --- | --- |
| Archive the log, or keep a standby. | It shrinks the loss, but the last second's clients are the likeliest to repeat. Making calls wait for the archive slows every checkout. |
| Derive keys from ids, and let ids be reused. | A reused id is then a free purchase on an ordinary day. |
| Hold every call after a restore. | It is right, but stops payments for as long as clients may repeat. |
| Count a step with one call as "single" whatever its kind. | The number of an `each`'s calls can differ in the repeat. So it goes by the kind of step. |
| Put the action in a single step's name. | A repeat that chose another action would make both. With one key, a service that compares bodies refuses the second. |
| Refuse the whole turn that uses a name again. | A callback and an undo can't refuse, and a schedule's refusal is only in its journal. Refusing the call is what a used saga id already did. |

## The secret

At first a shard made its secret for its first saga, named call or cut. But a copy of a stopped cluster has no cut, so a shard that had been idle lacked it, and listed every
call after the restore. Two of 3,000 seeds found that. Now every shard makes it in its first batch.

## The mark of a used id

It is a row with no value, whose key is the table, the owner's 30-bit routing hash, and 96 bits of the keyed hash: 17 bytes, where the count had 23.
A trillion names with one routing hash collide with odds of 10^24 / 2^97, or 1 in 150,000. A collision refuses a new id; it never repeats an effect.

The mark is written at the start, not at the end, and the upgrade writes one for each stored saga. So a start looks at the mark first, and reads the saga only if it is there.
A new checkout makes one look-up where it made two, and digests its body for keys no more.

A key takes another 96 bits of the hash. 0.3.0's had 64 bits beside the owner's routing hash, which is too few for one object that makes 10^8 calls a day: two would share a key about once in ten years.

The marks lie among the rows that never expire, so erasure rewrites them as it does Tidewell's orders. Once they outgrow the key filters' memory, RocksDB's partitioned filters take over. That was not measured.

## Doubt is an epoch, not a bit

The first plan was one `doubted` bit on each piece of work, set by the restore and inherited. Two cases broke it on paper.

- **Two restores.** A saga that waits through both is in doubt since the first backup, and the shard knows only the second.
- **Messages in the backup.** The restore would have to rewrite every outbox, parked event and deferred signal. 0.3.0 did not, which was one of its open bugs.

Instead a shard keeps a numbered list of its losses, and work carries the number of the last one whose recovery had ended when its chain began. Every later loss puts it in doubt.
A restore writes one row, so `assume-lost` can use it on a running shard. The number is 0 until a recovery has ended, and messages then don't store it.

A call is dated from the backup whenever its row is read. So the old rule, that a call is not repeated once its key may have been forgotten, covers restores with no code of its own.

## Where doubt ends

Doubt must end somewhere, or an endless chain would be listed for ever. Our first version ended it by three inferences, and an independent tester made each of them charge twice on real nodes.

| we assumed | the tester's case | now |
| --- | --- | --- |
| No lost cluster got past a call that was not applied, so what follows its success is new. | It had skipped that step, on state that the restore turned back. | A finding covers its own call alone. |
| A schedule that fires after the recovery is new. | It was overdue and paused, or a repeated request had set it. | A schedule is in doubt if it fell due before the end, or work in doubt set it. |
| A named call's successor has a known key, since that is a hash of the call's. | The look-up chose another successor, because the lost payment had used up the credit. | A hand-over in doubt is listed, and so is a request with a key of its own. |

The tester then found five more.

| case | now |
| --- | --- |
| A repeat set an `every` schedule anew, so names made from `dueAt()` differed. | A turn that reads the due time of a schedule set in doubt has its calls listed. |
| `restore --app` gave a service another region, which shared no keys. | Any changed setting lists the calls in doubt, unless the operator says `--same-hosts`. We first only warned, and then looked only at URLs, which missed a bare host name. |
| A deploy after the backup gave an action a name, so its repeat counted as having a known key. | With code other than the backup's, no name is trusted unless the operator says `--same-names`. |
| `resolve --repeat` sent a call whose name was taken. We had meant that as a feature. | It is refused. |
| `resolve --repeat` of an old key began its age again, and the service forgot it between two attempts. | The key keeps its age, so such a repeat has one attempt. |

A bound by time would be sound only for chains of schedules, whose waits can't be short. Polling through callbacks has no such wait. So nothing ends doubt but the operator's word, `skald end-recovery --all`.
It is a second step because a cluster with an old backup must take new purchases long before its books are reconciled.

## What no design can close

Take two runs. In the first, a client buys under id X after the backup, and the provider charges. In the second, the client does not. Both clusters are lost, and restored from the same backup.
Later than the provider's key lifetime, a request for X arrives.

The restored clusters are in the same state, and the provider answers the key in the same way, since it has forgotten it. The right act is to send nothing in the first run, and to charge in the second.
Skald must do the same in both. It can list the call, but then it lists every new purchase, for ever. So somebody who knows the clients must say when repeats have ended, and that is `skald end-recovery`.
0.3.0 guessed with a timer, and gave each call ten minutes. [The promises](../docs/promises.md#assumptions) state the assumption.

## The retention

A node could miss a raise of the retention, so 0.3.0 forgot no key until the directory had answered steadily for 3 s, and gave 429 meanwhile. A handler's start could not wait for that, and ran twice.
Now a raise is promised only once every node's own configuration has it, which no node can miss. Nodes still keep keys for the longest retention that they have heard of, but nothing rests on that.

## The test

`RestoredLedgerTest` generates trees of calls, hand-overs, callbacks, events, schedules and sagas, whose order and bodies differ at each run. It deploys, splits, and restores three times or more, from backups that are up to twice as old as the provider's keys.
A simulated operator resolves what is listed. Every effect must be in the ledger exactly once. 200 seeds pass. So did 200 of the first version, which the tester then broke: the generated work had no schedules or hand-overs yet, and still does not depend on state.

Writing that operator showed a gap: the list told it to look a call up "by what it does", and did not show the call's body.
