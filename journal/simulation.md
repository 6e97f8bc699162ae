# The simulation

## The problem

The promises fail only when faults meet work in a window of milliseconds. A run of real processes tries a few such
windows a minute, and can't repeat one. The aim was 100,000 exactly repeatable runs in about ten minutes on 12 cores,
which is 70 ms of CPU each.

## Choices

**Checking linearizability.** A general checker searches over orders, and costs more than the run. An object that is an
append-only list needs no search: its final state is the order. A read must be a prefix of it, and no shorter than
anything answered before the read began. The same list shows a lost write, a repeated one, and one that was refused.

**Evidence lives in the objects.** The test application's handlers write the true time and what they were given into
their own state. A probe outside would also count turns that ran ahead of the commit and were rightly dropped.

**Quiet time.** An idle node ticks every 20 ms, so a day is millions of events. Jumping the monotonic clock is a pause of
every node, and costs an election each time. Instead only the wall clocks jump, all together, to the next timer that
the leaders report. A month of hourly schedules takes under a second.

The first version took one look at the leaders' gauges, and skipped to a checkout's deadline while its step was still
under way: the gauges lag by a tick, and nodes can't be asked at one instant. Quiet now means two equal looks 25 ms
apart, with no commit between.

**Each seed leaves things out.** It draws a subset of the faults and of the loads. With all of them in every run the
cluster is seldom up. This was taken from the literature on swarm testing, and not compared here.

**Faults need something to hit.** With load spread evenly, a commit of a few milliseconds rarely met a fault: in only 31 of
600 seeds was a log ever truncated. Requests are now also sent up to 32 ms before each fault. The users' kit had the same
flaw in a worse form, since a scenario can be over in 30 virtual milliseconds, so there faults follow the calls.

**Turns that take time.** With handlers that cost nothing, no slice of a loop's time ran out, and so a parcel seldom
spanned two batches. A third of the seeds now have turns of up to 16 ms. Padding is random, because a run of one letter
stopped filling the log once batches were compressed.

**Planted bugs are patches,** not switches, so production code has no trace of them. The price is that a patch must be
made again when its lines change.

## Bugs found

| Where | Bug | Found by | Fix |
| --- | --- | --- | --- |
| Calls | A call's first attempt was dated by the best guess at the time. With one replica down and a clock a day fast, it was dated a day ahead, and repeated after the provider had forgotten its key. **The card was charged twice.** | Reading the code, then a scripted test in `UnknownChargeTest` | Date it by the time that a majority has passed. A slow clock can then only stall the call early. |
| Log recovery | Clearing a log lowered the oldest segment that the next start must verify. An old flipped bit then cut the log a second time, **after the node was healthy and had acknowledged more**. | `BadDisksTest`, which restarts again after the repair | That segment number never falls. |
| Shard | A new leader reads its store from a log callback. Damage found there escaped the loop instead of starting a rebuild. | Seed 3036, one in 5,000 | The callbacks report damage themselves. |
| Shard | A replica that saw a handler hang quarantined the object whenever it next led, even long after an operator had retried it. | Seed 69, and `FailingHandlersTest` | Forget the hang once any leader's quarantine commits, or after a minute. |

Each has a scripted test that was seen to fail without its fix. Seed numbers are those of the code of the day.

It also showed that a handler that never returns could hang on each of the three replicas in turn. See
[poison messages](application-mistakes.md#poison-messages).

Random seeds found no broken promise in the core, and the two worst bugs came from scripts. Seeds never keep a call
unknown for a day, and need two restarts of one node around the right flipped bit to meet the other.

## Checks that were wrong

| Symptom | Cause | Change |
| --- | --- | --- |
| A trouble row was left, in 43 of 3,000 seeds | Only an operator ends a quarantine, and the simulated one had left before the last began. | It frees quarantines, and nothing else, once the cluster is at rest. The check is as it was. |
| Clients got no outcome in 120 s | A chain of 200 pipelined calls, each repeated at random, moved one call at a time. | A call that came too early waits for its predecessor. A 412 after that is now a violation. |
| A hung handler ran twice, not once | The weakness above. The flaw also hung only once, which hid it. | The handler hangs until mended, at most once on each replica, and never after its quarantine. |
| The full-disk refusal lacked the word "disk" | It says "No space left on device". | The test looks for that. |
| The disk still held flipped bits after a repair | They were in segments that nothing needed. | The test restarts the node and demands no second report, which found the recovery bug. |

## Planted bugs

From `simulation/plant-bugs`, which starts at seed 1. All 21 are caught.

| Bug | What it does | First failing seed | Invariant |
| --- | --- | --- | --- |
| acknowledge-before-sync | A follower acknowledges entries, and casts votes, before they are synced. | 885 | `LINEARIZABLE_READS` |
| answer-before-commit | A client is answered as soon as its turn has run. | 5 | `ACKNOWLEDGED_IS_DURABLE` |
| busy-after-unknown | A gateway passes on a 429 or 500, though an earlier attempt may have run. | 12,388 | `REFUSALS_HAVE_NO_EFFECT` |
| call-before-commit | A provider is called before the mark that says so is committed. | 35 | `STEPS_APPLY_ONCE` |
| client-key-forgotten | A client's idempotency key expires at once. | 1 | `REPEATS_ARE_HARMLESS` |
| commit-without-own-sync | A leader commits what one follower has synced, whether or not it has itself. | 2391 | `ACKNOWLEDGED_IS_DURABLE` |
| inbox-mark-not-saved | A new leader does not know how much of a parcel its predecessor had handled. | 179 | `SENDER_ORDER` |
| new-key-for-retry | Each attempt at a call has a new idempotency key. | 1 | `STEPS_APPLY_ONCE` |
| no-fence | An undo that overtakes its step leaves no fence. | 1 | `SAGAS_ARE_ATOMIC` |
| no-inbox-check | The inbox takes a parcel that it has had before. | 4 | `SENDER_ORDER` |
| no-release | An undone saga never frees its steps' keys and fences. | 1 | `NOTHING_LEFT_BEHIND` |
| no-sync | The log is written, but never synced. | 1 | `ACKNOWLEDGED_IS_DURABLE` |
| own-clock | A leader fires schedules by its own clock alone. | 9 | `SCHEDULES_ONCE_NEVER_EARLY` |
| parcel-before-commit | A parcel leaves when its batch is sealed, rather than when it commits. | 651 | `NOTHING_LEFT_BEHIND` |
| parked-event-overtaken | An event passes a parked one from the same sender. | 11 | `SENDER_ORDER` |
| read-without-quorum | A leader answers a read from its own state, without proving that it still leads. | 530 | `LINEARIZABLE_READS` |
| stand-with-old-disk | A restarted replica stands for election before it has caught up. | 210 | `ACKNOWLEDGED_IS_DURABLE` |
| timer-window-loses-key | A timer that is pushed out of the window in memory is not read again. | 2 | `NOTHING_LEFT_BEHIND` |
| undo-in-any-order | Undos all run at once, though the plan wants them in reverse order. | 1 | `SAGAS_ARE_ATOMIC` |
| unknown-charge-forgotten | A saga that is undone stops waiting for a charge whose outcome is unknown. | 1 | `SAGAS_ARE_ATOMIC` |
| vote-with-old-disk | A restarted replica votes as if its disk could be trusted. | 5 | `ACKNOWLEDGED_IS_DURABLE` |

The hardest need a power loss within a sync's time and then the loss of the right disk or link. The 300 seeds of
`bin/test` would miss five of them, so run some thousands after a change to replication or to the gating of outputs.
