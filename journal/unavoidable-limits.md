# Limits that no design avoids

A known issue is a bug unless it can be shown that no design avoids it. The proof has one form: **two histories that leave the cluster with the same bytes, and that
need different actions.** Whatever the cluster does is then wrong in one of them. Waiting is an action too, so each proof also says why it can't wait.
`docs/promises.md` lists these limits. The proofs were written by a model, and have not been checked by machine.

## Writes that only lost disks held

1. A deposit is confirmed on n1 and n3. Both disks are then destroyed, and n2 had been down.
2. n2 is down, and both disks are destroyed. No deposit was sent.

n2 is the same in both, so it shows one balance, which is wrong in one. It does wait, until an operator runs `assume-lost` or `restore`, and no wait brings the disks back.

With `assume-lost`, other shards keep their later state. That shows *some* of what was lost, and Skald lists every saga that it can tell is torn. Mending them would need more:

1. A saga's debit is applied and lost. A later, lost withdrawal had relied on the balance that was left.
2. The same debit is lost, and a lost request had already given it back.

Applying the debit again is right in the first and wrong in the second. A lost event from a client leaves no trace at all, so it can't even be listed. Nor can a shard
know whether a schedule that it has yet to fire had fired in what was lost, so its events may reach other shards twice. Any outside call that they lead to waits.

**What would shrink it:** five copies, or shipping the log off the cluster. Senders could keep confirmed parcels and send their steps again. That part is only hard, and
is not done: it would put back the step, but none of what the lost object did around it.

## A lost purchase that returns after the recovery

1. A purchase is charged and lost. After `end-recovery` its client sends it again, under a new id.
2. The same purchase is charged and lost. After `end-recovery` the customer buys the same again.

The request and the cluster are the same, and so are the provider's records. The first must not be charged and the second must. Before `end-recovery` Skald does wait, for
every purchase. Never ending the recovery would make every purchase wait for ever. With the lost id in place of a new one, the key is the old one, which
protects the buyer until the service forgets it.

**What would shrink it:** shipping each call's intent off the cluster before sending it. That would settle lost ids, but not new ones.

## A refund that comes back

1. The provider says that a refund has succeeded, and it stays so.
2. It says the same, and the bank returns the money next week.

Up to next week every answer is the same. `compensated` is final, so Skald could only wait, and providers give no time after which a refund can't fail.

**What would shrink it:** a webhook for `refund.failed` that opens a case in the application.

## A Kafka sink with a new name and new handlers

1. A sink is renamed and given other handlers. It then replays a record that it had applied.
2. A second sink, with those same handlers, begins to read the topic.

Skald is sent the same calls. The first is a repeat, and the second is new work that a user asked for. Refusing both would forbid a topic to have two sinks.

**What shrinks it:** `skald.former.handlers`, by which the operator says which it is.

## Folders that are put back by hand

1. The nodes stop on Monday, run again until Friday, and have Monday's folders put back.
2. The nodes stop on Monday, and stay down until Friday.

Every file is the same. The first needs a recovery, and the second is a restart, which must need no operator. The same holds for a majority alone, such as a node that
`assume-lost` gave up beside an old disk, if neither has the `knownHistory` that the command wrote: they look like two nodes whose third has died.

Two disks of five can do it too, though five bear two bad disks:

1. A group of three leaves a member out, and the other two disks are copied. The group takes the member back, and grows to five. The copies are put back, and their nodes are cut off from the rest.
2. The same group leaves a member out, and its two other nodes restart, cut off from the rest.

The second must serve, as it does in a cluster of three with a dead node. Whatever the group wrote as it grew, the copies were made before it. `UnnoticedOldDisksTest` shows this case and the last.

Only something that does not go back with the folder can tell. We weighed each such thing:

| witness | why it is no fix |
| --- | --- |
| The files' inode numbers and change times | A snapshot keeps them. `cp -a` changes them, but just as it does when a folder moves to a new disk, which must need no recovery. |
| A count of starts elsewhere on the host | A machine's snapshot takes it along, and a container or a new host has none. It would catch some cases, so its silence would prove nothing. |
| `knownNodes` and `knownHistory` in `node.toml` | They are used, but change only when nodes are added or given up. |
| The clock | It shows a long stop in both histories. |
| Clients | One that had seen the lost time could say so, but calls repeat before any client asks. |
| A counter in a bucket | It works. But a cluster need have no bucket, and no node could start while that was out of reach. |

## A copy that is made of different stops

1. One shard's folders are from Monday's stop, and another's from Friday's. In between the first took writes, but no other node recorded its nodes' starts or had a message from it.
2. All the folders are from Friday's stop, and the first shard's nodes had been down since Monday.

The folders are the same. The second is a sound copy and must restore, and the first lacks acknowledged writes.
Where no record of starts can tell, `restore --from-copy` asks for `--one-stop`, and what remains is that this word may be false.

## An undo that renews a time-out whose deletion awaits it

This proof has another form. A time-out is due, and its handler deletes the object. A saga has a step there, whose undo sets that time-out again. There are four things that can happen.

| order | what it breaks |
| --- | --- |
| The time-out fires, and then the undo runs. | The undo finds its object deleted, and what it gives back is lost. |
| The undo runs, and then the time-out fires. | An event fires after its replacement, and deletes an object that has just been renewed. |
| Each waits for the other. | The saga never ends, in any program whose steps and undos renew a time-out that a saga can outlast. |
| The undo runs, and the time-out fires at its new time. | An occurrence that was due has not fired at that time. |

Skald takes the last, which loses neither money nor data. It applies only to a single time whose own handler has asked to delete. Any other occurrence may be a bill, so the undo waits for it, and is listed with its mend.

## Two clocks that disagree

1. Two replicas run. The first clock is 0.8 s fast, and the second is right.
2. The first is right, and the second is 0.8 s slow, 0.8 s later.

Both replicas read the same numbers. Taking the later clock is 0.8 s ahead in the first, and taking the earlier is 0.8 s behind in the second, which would date a turn before
one that it follows. Skald waits if they differ by over a second. It could wait at a smaller difference, but two real clocks always differ a little, so some bound remains.
Nothing fires early either way, since that needs both clocks.

**What would shrink it:** asking a node outside the shard, which helps only in a cluster that has one.

## Clocks that leap while their nodes are down

1. A shard's machines are off for two days.
2. They are off for a minute, and start with clocks that are two days fast.

Their disks and all their clocks read the same. A key of a day must be gone in the first, by the promise of [storage](../docs/storage.md), and must stay in the second.
A leap just before the stop, which no commit has recorded, leaves the same disks too.

**What would shrink it:** leaving outages out of a key's age, so that every outage keeps clients' data longer. Or the kernel's time since boot, which helps only if the machine stayed up.

## An operator's word that the course is the same

1. After the backup, a purchase is charged and completes. The cluster is lost.
2. It is charged, times out and is refunded. The cluster is lost.

The backup is the same, and under the old key the provider answers both with the charge. Only the first may complete. Skald [does wait](work-in-doubt.md), for every call in doubt,
and that includes new purchases, since a lost one's repeat under another id looks new. `--same-course` is the operator's choice not to wait, and no stored byte can check it.

**What would shrink it:** shipping each call's intent off the cluster before sending it. The archive lags, so its last seconds would still be in doubt.

## An undo that is said to refund a webhook's payment

1. The step that `refundedBy` names is undone. Its undo posts to `/refunds`, which returns the payment.
2. The same request gets the same answer, but returns another payment, or only frees a seat.

What a request does is known only to the service. This is the assumption that an undo reverses its step. Without the declaration Skald does wait, and lists the payment.

## What an earlier release did, or did not record

1. Release 0.4.0 takes a webhook's event, and keeps no id that today's ledger could match. The provider repeats it after the upgrade.
2. The provider first sends that event after the upgrade.

Only the second may be delivered. Skald answers 409, and `drainedWebhook` says which it is. The same goes for a result that 0.4.0 stored with no class, and for [a saga whose input it dropped](no-gap-is-passed-over.md).
Nor can this release change what 0.3.0 does with a backup that it is given.

## Four that were taken for limits

An independent tester checked each proof. Four show only that *this* design can't tell two histories apart, and name a design that could, or that never meets them. So they are not limits.

| case | the design that avoids it | where it is now |
| --- | --- | --- |
| An action's result | Take a result only from the effect's continuation. | [Mostly closed](bugs/own-future-hides-timer.md), by another design. The rest is an assumption. |
| A webhook's event with no id | Refuse such a delivery. | [Built](bugs/event-with-no-id-counts-twice.md). |
| A dead letter that Connect writes | Refuse every converter that can fail only for a while. | [Built](old-doubts.md). |
| A leader that restarts just after a suspension | Let what its entry began run late. | [Built](suspended-leaders.md#the-last-two-cases). |

The seven promises read as they did in 0.5.0. The assumptions on accounts, an action's own client, converters and an operator's word are new in the manual, and 0.5.0 depended on each too.
The undo that moves a deletion is a choice between four orders, and not a pair of histories, but each of the others loses more.

### An action's result

1. A charge is applied, and its action maps the answer to `"pending"`.
2. A charge is applied just after the action's own timer has chosen `"pending"`, which the action then returns.

Skald has the same request, answer and value. The first result is meant and the second is not. Both calls are rightly recorded as applied, and a repeat can end the same way.

A timer on one of the attempt's own stages is [now noticed](bugs/timer-gives-stand-in-result.md). **What would shrink it further:** taking a result only from the effect's own continuation, which [stalls sound actions](one-effect.md#an-actions-own-timer).

### A webhook's event with no id

1. A payment's event completes sale A. A deploy changes the function, and the provider's repeat now goes to sale B.
2. The same, but what arrives after the deploy is a second payment, whose body is the same.

The bytes are the same, and only the second may complete B. Comparing bodies would not even find every repeat, since a provider may change a field in each copy.
Waiting would hold every signal with no id after any deploy, for ever.

**What removes it:** the id, which only the application can read from the event.

### A dead letter that Connect writes

1. A converter fails at a record, and Connect writes a dead letter. The worker dies before it commits. In the replay, the converter works.
2. The worker dies just before it reads that record.

Connect writes that dead letter without calling the task, so the task and Skald see the same in both. The second must be applied. In the other order, Connect makes a dead letter of a record that has been applied, and asks nobody.

Noting each gap in the offsets would only narrow the first case, since the dead letter is written first. The sink can't run the converters itself, because a plugin can't load another's classes.
With `errors.tolerance=none` Connect also fails the task at the sink's own dead letters, so forbidding such converters would leave their users with none at all.

**What removes it:** `ByteArrayConverter` and no transform, as in the manual's example. Neither can fail.

### A leader that restarts just after a suspension

1. n1 leads, and is suspended for an hour at noon, as n3 dies. It wakes, logs a saga's start dated noon, and crashes before it has heard a peer.
2. n1 logs that start at noon, n3 acknowledges it, and the client is answered. n3 dies and its disk goes back by a moment. n1 is paused for an hour, and crashes.

All three disks are the same. In the second the entry must be kept, and its deadline has passed. In the first it has not. [The rules for a suspended leader](suspended-leaders.md)
settle every case in which n1's process lives to the next election. The proof does not cover a crash between n1's hearing a peer and that election: it knew by then, but had no record in which to say so.

**What would shrink it:** a round trip before every entry, which took a checkout's median from 57 to 77 ms.
