# A suspended leader's entries

**The problem.** A suspended virtual machine stops both its clocks. A leader that woke dated a saga's deadline, or a key's lifetime, from before the suspension. Its peers had usually replaced it, but not if one of them
was lost within 1.5 s of the suspension's start. [The bug's note](bugs/suspended-start-expires-early.md) has the earlier attempts, and `SuspendedStartTest` showed a saga with a minute to wait compensated within 20 s.

## Options

| option | verdict |
| --- | --- |
| A round trip before every entry | Built earlier. A checkout's median rose from 57 to 77 ms. |
| A round trip only for requests that come straight from a client | Not built. It still costs a third of all starts, and a step's reply can begin a wait too. |
| Commit the entry, and have the next batch date its lifetimes again | Not built. It is the only one that also survives a crash. But every kind of deadline would need it, and a failover of an idle shard would lengthen its last saga's wait by the idle time. |
| A later entry that voids the misdated one | Not built. A follower that holds only the first can be elected, and commit it. |
| The leader replaces the entry within its term | Not built. A follower that took the entry before the suspension would then hold another of the same term and index. We tried it in the model, and Spin found no error in 4.8 million states. We did not trace why, so this verdict rests on argument. |
| The leader cuts its log whenever it steps down | Not built. It would survive a restart. But the log has no record for a cut, and a restarted peer's bar may be an entry that only a dead third replica then holds, which stalls a shard that runs today. |
| **Followers refuse, the leader steps down, and it withdraws the entry if it wins again** | Chosen. |

## The rules

1. **A follower takes no uncommitted entry from a leader that has not heard from it within a second.** Each frame echoes the receiver's monotonic clock, which shows that. On a slower link, the echo must be of a reading from after the link became that slow.
2. **A leader steps down when a peer's clocks show that its own have stood still.** The answer to a refused entry shows it. A peer that restarts with a later clock looks the same, and costs an election or two.
3. **A replica that wins an election replaces the entries at the end of its log that it proposed, and did not commit.** No other leader has committed them, or this log would have lacked that leader's first entry, and lost.

None of these adds a message to a commit. Rule 3 needs the process that proposed the entries: after a restart they may have committed beside a disk that has gone back, and must be kept.
So a leader also asks a peer for the time before it proposes a turn that read the clock, or a move's last batch.

An entry from the past can still commit after a restart, or after a suspension of under a second. So a shard keeps its **gaps**: dates that it does not trust. What began at such a date counts from the gap's end.
A leader notes one when it finds that its clocks have stood still. For a leader's last batch, the entry that opens the next term says when a follower took it, and the batch counts from then.
After a restart, a batch that two disks hold is trusted. One that only the new leader holds counts from the election: no client has heard of it, unless a disk was lost too.

What made the rules simple:

- **A follower need not judge an entry's date.** It asks only whether the leader had heard from it lately, by the echo that every frame already carries. So no wall clock is involved, and nothing new is sent. A refusal is the answer that a full follower gives.
- **The withdrawal needs no clock.** A leader that is deaf on waking steps down before it has learnt anything. So every leader that is elected again withdraws what it left open. Any other winner might have lacked those entries anyway.
- **Withdrawing after the election can't stall a shard.** The replica stands with its whole log, and the entry that replaces the others is of a later term, so it passes every bar.

Beside 0.5.0, an old leader simply sends a refused entry again, and an old follower takes a misdated one, as it did before. Each rule speaks of one leader and one peer, so none depends on a group's size.

The round trips before a turn that read the time, and for every entry while a peer is silent, stay, though the second now [overlaps the entry's own](regions.md#a-silent-replica). Without them [the remaining case](unavoidable-limits.md#a-leader-that-restarts-just-after-a-suspension) would reach `turn.now()`, and any shard with a dead replica.

## The model

`SUSPEND` marks a leader's entries as misdated until it hears a peer. No such entry may commit unless a process has restarted with it.

| rules | result |
| --- | --- |
| No refusal, as in 0.5.0 | Fails after 15,991 states |
| The leader does not step down | Fails after 195 |
| It withdraws nothing | Fails after 13,298 |
| Any new leader withdraws what it does not know to be committed | Loses a commit after 3,558 |
| All three rules | No error in 3.5 million |

Withdrawal is on in every configuration. With leaders that step down at will, it also passed once with a member out and a restart (2.9 million states), and in a move (12 million). CI does not run those two.

## What went wrong

- **A leader counted withdrawn entries as its own sync.** Its durable log was longer than the new one, so the term's first entry committed on a follower's disk alone. The model has no unsynced state, and missed it. `StormTest` found it at seed 110.
- **The first test of a leap compared a peer with its own last ceiling.** A node that returned after every machine had slept then deposed a leader that had long known of the sleep. That leader's stopwatch went with it, and a call stalled (`UnknownChargeTest`). A reading is now compared with the latest of all the clocks.
- **The leader's own clock can't be the measure,** since a hypervisor may set it just after the entry was dated. It counts as it stood at the last round trip.
- **Stepping down was not enough.** Elected again, a replica still had a dead peer's last reading, which agreed with its own stopped clock and outvoted the live peer. The time was then marked as in doubt, but waits start from such a time. Two of 4,002 seeds that had one of the new faults showed it (620002858 and 630002696, at a7239c80). Finding a suspension now ends all earlier round trips.
- **The rewritten test passed with each rule broken.** While the slow clock was one of two, nothing fell due at all. The planted bugs showed that, and the test now sets the clock.

## Seeds and real nodes

The fault `SUSPENSION` does not stop the woken node until it is steady, since that is the limit that remains. With the withdrawal planted out, 3 of 475 seeds that had the fault failed.

On real nodes, `suspended-leader-expires-sagas` takes 35 s off one process's clocks. In one run each, 0.5.0 ended 10 of 24 sagas early, and this build none.
Our first version used libfaketime, under whose monotonic clock a JVM's timed waits never ended.

## Tests that were inverted

| test | replacement |
| --- | --- |
| `SuspendedStartTest.evenIfAPeerDiesJustAsTheLeaderIsSuspended`, an open bug | Nine cases that must pass, and one open case for the limit that remains |
| `ShardClockTest.oneWrongClockChangesNothing`, which also outvoted a peer that was fast when first heard, by a round trip from before that | The same test once all have been heard, and `aPeerThatIsFastWhenFirstHeardIsOutvotedByTheNextRoundTrip` |

## An independent tester's review

**A fast clock hid a suspension.** A peer's reading was compared with the latest of all three clocks. A leader whose own was fast by more than the suspension therefore sent its refused entry again, and a saga with a minute to wait was compensated within 23 s.
That takes only one wrong clock. Its own now counts only while it lacks a ceiling for a peer. That peer is then usually silent, so the leader asks before every entry anyway. `SuspendedStartTest` has two such cases.
Our first version took a ceiling from before a sleep for good. A returning node then deposed a leader whose other peer was slow, and `UnknownChargeTest` caught that.

**What remains is a bug, and not a limit,** since a round trip before every entry avoids it. `SuspendedStartTest` now also expects its wider form to fail: the leader has heard a peer, and restarts while no election can be held.
We found no simple rule for it. Each option above that survives a restart needs a new record.

**`ShardClockTest.oneWrongClockChangesNothing`** was changed for a true change of behaviour, and its replacement pins that. We looked for its cost in the test kit: a node returned a day fast, 108 times, under a start every 7 ms. None of 43,200 sagas timed out late.

**Withdrawal.** By reading, an entry is withdrawn only if it is past the commit index of the process that proposed it, and no answer, message or call leaves a shard before its commit. Its clients get 503, as at any change of leader.

**Bad days on real nodes.** Three nodes with six shards took 60 starts a second on a crowded machine, twice on each build, alternately. These are the slowest starts in ms, before the mend above. No acknowledged start was lost.

| fault | 0.5.0 | this build |
| --- | --- | --- |
| One node is paused for 0.4 s | 327, 306 | 389, 361 |
| For 1.3 s | 842, 799 | 841, 788 |
| For 6 s | 763, 939 | 725, 1,040 |
| All are paused for 3 s | 3,130, 3,199 | 3,226, 3,309 |
| One runs for 0.1 s between pauses of 0.3 to 1.6 s | 836, 874 | 786, 868 |
| One restarts an hour fast | 460, 739 | 336, 873 |
| One is dead, and another is paused for 1.3 s, three times | 1,428, 1,798 | 1,417, 1,579 |

Only the fast clock changed the number of elections, from 4 to 14 and 15. Its warning blamed the sound nodes, and now names the peer too.

## The last two cases

Two known issues were left: a leader that restarts with a misdated entry, and a suspension of under a second. Neither may cost the healthy path a round trip.

**A short suspension.** The round trip before a turn that read the time already carried the proof: both of the peer's clocks had leapt past their ceilings. Only a leap of over a second counted.
A ceiling is a strict bound, so 10 ms and an allowance for drift are enough, provided that the *monotonic* clock has leapt too. A turn is now dropped if any leap was found since it read the time.
We first tried to tighten the comparison of times. That fails, because the leader's stopped clock and its second peer's stale reading outvote the one fresh reading.

**A restart.** [The entry must be kept](unavoidable-limits.md#a-leader-that-restarts-just-after-a-suspension), so the only action that is right in both histories is to let what it began run late.

| option | verdict |
| --- | --- |
| The leader writes its log only once a follower has vouched for the time | It adds no wait, since the follower's sync overlaps. But it is one more frame for each commit. Not built. |
| Hold the shard's time back by the gap | Every schedule would be late by each outage, for as long as the longest wait. Not built. |
| The new leader rewrites the rows of the last batch | If it dies first, its successor may have only a checkpoint, and no batch. Not built. |
| Distrust the last batch unless this replica saw it commit | That knowledge is lost at a restart, so each roll would lengthen an idle shard's last wait. Not built. |
| **Keep the distrusted dates in a row, and have an idle leader log a closing batch** | Chosen. It reads only the shard's state, so it holds through any number of deaths, and needs nothing of Raft. |

- A saga looks at the gaps only when a timer falls due, or a try follows a refusal. Looking at each reply would have spilled every saga in flight at a failover.
- Keys are not rewritten. Their expiry pauses at a gap's first date, until the gap's end has had its retention. Followers do the same, since a store drops rows by itself.
- A gap's dates and its end are separate numbers. With one range, a new leader's fast clock would have moved a whole day of later deadlines.
- A shard keeps 32 gaps, and forgets the one that is shortest for its age. So it takes 32 further deaths, each of which matters more to a wait, to lose one.

**The price.** A busy shard pays a comparison in each round and each batch. One that falls idle commits once more, 5 s later. What began in the last second before a leader died waits longer by the failover, or by the whole outage.
The same gaps cover the deadlines of a short suspension, which nobody had listed.

**What went wrong.** 13 of the first 400 seeds failed their replay: a resident saga that was dated again needed a record that drops its old form.
We also noted a gap whenever the machine had slept, though its wall clock had then gone on. The simulation skips idle time in just that way, so in seed 129 a wait began anew at each skip. Only a peer's word counts now.

**Gaps hid two planted bugs,** since they also make up for an entry that is not withdrawn. Those tests now run in format 5. Once that format is no longer written, the first three rules would only keep dates true, and could go.

`SuspendedStartTest`'s open case now passes, with cases for keys, a short suspension and an idle leader. `TimeInOutagesTest` gives its call a key, since a dropped turn is answered as at a change of leader.

**Sending an entry ahead of its check cost an election after each sleep,** while a peer was down and the two clocks disagreed. An independent tester traced two failures of `UnknownChargeTest` to that: the shard changed leaders twice, and lost the stopwatch of a call.
A leader whose own wall clock shows that it has slept now makes the round trip first, until it has heard a peer.

**Distrusting every predecessor was too much.** After any outage, a wait that had begun in its last second began anew. `late-signal-completes-expired-wait` pauses all nodes for 13 s, and all 60 approvals that came 3 s late were then taken.
So a leader now distrusts the last batch only if it has seen none commit since it started, which is the case that had been listed. That leaves two rare ones in the known issues: a restart of every replica still lengthens such a wait,
and a successor trusts a batch whose leader died before it could note its gap. A follower could settle both, by comparing each batch's time with its own clock as it arrives, and keeping the verdict in its log.

## A batch counts from when a follower took it

The distrust of a last batch had now broken twice, because it guessed from the *new* leader's history what the *old* one had done. `LastBatchTest` showed both cases, and two more:
a suspension of under a second followed by a death, and answered sagas that were lengthened because a later batch had reached only the leader's disk. Eight of its nine cases failed. The ninth has one copy.

**The rule.** A batch had begun by the time that a follower took it. Each new leader says what it knows of that in the entry that opens its term.

| the new leader | its verdict |
| --- | --- |
| It took the batch from its maker. | Its own wall clock at that moment, and at most 2 s after the batch's dates. |
| It found the batch on its disk, and a peer's report at the restart ended with it too. Or it knows that the batch committed. | None. One of two holders was a follower, and followers refuse a leader that has slept. |
| Only its own disk is known to hold the batch. | The time of the election. |

The verdict commits with the batch, so no death can part them, and it stays in the state until the next batch has turned it into a gap. The restart guard already gathers the reports, so no frame changed.
A batch carries its first and last date, in nine bytes, and a gap covers those alone.

| option | verdict |
| --- | --- |
| Each follower keeps its verdict in its own log | The maker of a batch has none, and is often the next leader, so verdicts would need a frame as well as a record. Not built. |
| Distrust each last batch by a second | It needs no evidence at all, but makes waits late at every hand-over. Not built. |
| The gap goes in the new leader's first batch | That was the second bug: the last batch commits before it. |
| The gap covers a second around the batch's time | That was the fourth case. On a busy shard that loses power, the leader often has one batch more than its peers. |

**A millisecond belongs to one batch.** A busy shard seals a batch and runs the next one's first turns in the same millisecond. Trusting that date could end a wait early, and distrusting it would lengthen an answered one.
So sealing moves the leader's time on by one, to at most 2 ms ahead of its clocks.

**What went.** The closing batch and its idle timer, since an idle replica's checkpoint shows the commit. The distrust after a restart.
And [holding an entry off the leader's disk](regions.md#a-silent-replica) beside a silent replica, with its extra frame: such an entry is now like any other. Format 5 keeps 0.5.0's round trip.
A move's last batch asks for the time first, since its group applies no later entry.

**Tests.** `orItRestartsBeforeItHearsTheOnlyPeerThatWasLeft` had asserted that the entry never reached the disk. It now asserts that the saga still runs after 59 of its 60 s, where it had looked after 28.
`StormTest` and `CommitTest` no longer hold entries. The fault `SUSPENSION` restarts a third of the nodes as they wake.

**What remains,** all by reading:

- A batch that was answered counts from the election if its maker restarts within 5 s, and every other holder has lost it. [The two histories](unavoidable-limits.md#a-leader-that-restarts-just-after-a-suspension) are the same then.
- Only memory tells of a suspension of under a second. If the maker dies before its next commit, and the next leader has restarted too or got the batch late, a wait can be short by that much, as in 0.5.0.
- A restore from a copy of a stopped cluster gives no verdict. Nor does a second restart of two replicas that each got the batch from a later leader, without its opening entry.

## An independent test of verdicts

An independent tester wrote `LastBatchStormTest`, for three and five copies, and found no wrong time.

| faults | seeds |
| --- | --- |
| A busy shard loses power with some followers cut off, and its nodes return up to 15 s apart. | 60 |
| A leader is suspended for three times the retention, during a move or just after one, beside dead followers. It restarts up to twice, and its clock is set at any moment. | 100 |

With `last-batch-trusted` planted, 3 of 30 seeds of the second kind fail. None of 40 fails if `ExpiryClock` does not wait for a verdict, and nor does `SuspendedStartTest`. That wait matters only if a follower applies a batch well before the verdict that commits it.

The changed tests lose nothing that still holds. `orItRestartsBeforeItHearsTheOnlyPeerThatWasLeft` no longer shows that the entry is gone, which is no longer promised, and it looks nearer to the deadline.
