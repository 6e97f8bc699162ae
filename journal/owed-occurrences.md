# A due occurrence fires before its schedule is set again

## The problem

Release 0.5.0 had six cases and three exceptions for a turn that sets a late schedule again. Each exception lost occurrences:

- An interval or a single time counted as due only once two clocks had *reported* its time. We gave that window as 0.2 s. With a node down and a clock 10 s slow it was 10 s, and 85 of 132 bills never fired.
- Occurrences behind a handler that threw were dropped if the event changed. Events were compared as bytes, so a map in another order counted as a change.
- A single time with the same event "only moved".

The simulation had not seen the first, since its alarm noted a replaced schedule that rang, but not one that should have rung.

## The rule

Only `cancel` and `delete` drop an occurrence that is due by `turn.now()`. It fires first, and the handler runs again. If it can't fire, the turn waits.

The hard part is that `now` is a ceiling on the true time and `passed` a floor, a heartbeat apart. An occurrence between them is owed, and may not fire yet.
A renewed time-out lands there all the time, and an interval shorter than the gap is never out of it.

| option | verdict |
| --- | --- |
| Refuse the turn | Everyday renewals get 429, and a short interval can never be set again. |
| Keep the occurrences in the row, and fire them after the turn, as 0.5.0 did for an equal event | It needs the comparison of events, a list of changes and its limit of 256. For a time-out it is wrong: the session expires after its renewal was acknowledged. |
| Hold the turn until `passed` reaches its arrival | Not built. That is a heartbeat, and under a slow clock it is the clock's whole error. |
| Fire by `now`, and hold the commit until two clocks confirm it | Not built, though it needs the least code. The handler would run early by the true time, which both of our checkers forbid, and one renewal would delay its whole shard. |
| Fire by a tighter floor, and date the turn 1 ms before an occurrence in what is left | Built first, and removed. No turn waited, but its time stepped back by up to 250 ms. |
| **Fire by that floor, and hold the turn in its object's line for what is left** | Chosen. It costs that object about a network delay. |

`ShardTime.reached` is that floor. It ages the peers' readings by the monotonic clock, and leaves out a clock that the last agreed time shows to be slow. Both were already
computed for `turn.now()`, and a monotonic clock that stands still only lowers them. It keeps the best of the last second, so that one late frame does not widen the gap.

What is left between `reached` and `now` is about a round trip, in which nobody can know whether the occurrence is due. An independent tester showed what dating a turn back into it cost.
With a node down and two clocks 200 ms apart, a turn saw a lease as expired, and the next renewed it at an earlier time (6 cases of 6). The new lease also counted from before its request.
On a healthy cluster with a round trip of 80 ms, an object that sets a flush for `now()` in every turn also saw its time go back.

So the turn now waits in the line that slow handlers already had, until its own time is reached. Beyond 250 ms, as with two live clocks that disagree by less than a second, it fails and blames the clocks.

- Turns in a held line are dated by `reached`, but not before their arrival or the object's last turn. If each were dated `now`, each would be held in turn, and a short interval could never be set again.
- Steps and undos may not overtake a held line. At first they did, which moved its time on: at 1,000 calls a second and 80 ms the line then fell behind.
- Events, steps and undos are parked meanwhile, with no failure. That also holds while an owed handler is slow, for which they had been listed as stalled. An undo can be parked only from format 6 on, and its saga repeats it until then.

Schedules that no turn awaits still fire by `passed`.

## What else the rule needed

| case | answer |
| --- | --- |
| The owed handler is slow | It must not run on the loop. Its firing joins the object's line, and a client's call waits behind it. A call yields for only 250 ms, or an interval that can't keep up would hold the line. |
| The time slice ends between two owed firings | 0.5.0 answered 429. A turn may now cause 16 firings, and more within 25 ms. |
| A late firing sets its own interval again | It counted from the present, and so skipped what an outage had left. It counts from `dueAt()` if the schedule that it replaces is due. |
| A firing replaces an occurrence of the same instant, or an earlier one that threw | It gives way. Of several that replace each other, the one that would close the circle goes ahead. |
| An undo sets a schedule whose deletion its saga puts off | The deletion waits for the undo, so the undo [moves it](unavoidable-limits.md#an-undo-that-renews-a-time-out-whose-deletion-awaits-it), if it is a single time. At first it also replaced the schedules behind the deletion, and so lost their bills whenever the deletion did not then happen. It now waits for those, as other turns do. We did not let them pass the deletion: the undo's next run might not move it, and they would have run past their ending. |
| A signal that passed a put-off deletion | Deleted, with its trial run and its search of the journal. It could cancel the deletion, so that bills ran on. The saga now times out, and the wait is listed. [A stricter trial](bugs/put-off-ending-holds-saga-signal.md) failed too. |

Rows with 0.5.0's lists of changes are still read and fired (`StoredChangesTest`, `ReleasedDepotTest`). No turn adds to such a list.

**Wrong guesses.** We took the slow clock to need either the list of changes or a wait of 10 s, until we saw that the floor was already there. And a first draft let an undo's equal cron
go on from its held occurrences, which billed three past periods at the new price. Reading it again showed a loop with no end, when a renewal awaited a firing that awaited a handler that threw.

## The undo that still waits

An undo that sets a held bill again awaits that bill, which awaits the deletion, which awaits the undo. We looked again for a rule that ends this, and built none.

| rule | what it breaks |
| --- | --- |
| The undo drops the held bills | They are lost if the undo's new state calls the deletion off. |
| The bills fire first | They run past their ending if it is not called off. |
| Keep them under a hidden name until the deletion is decided | An event then fires after its replacement. |
| Run the deletion on trial, on the state that the undo would leave | Another saga's undo may change that verdict, after the bills have gone. |

Which of the first two is right depends on turns that have not run yet. So the undo stays listed with its mend, and `LateSchedulesTest.anUndoThatSetsThoseBillsAgainEndsByItself` is expected to fail.

## What it showed

| run | 0.5.0 | now |
| --- | --- | --- |
| `renewals-are-never-refused`: about 28,000 renewals of 100 ms time-outs by calls, batches, events, steps and undos, one run each | 9,033 dropped, or fired out of turn | none, and no refusal |
| `slow-clock-drops-renewed-bills` | 85 of 132 lost | none |

The rule costs nothing that we could measure. These are microseconds of the loop's CPU for one of Tidewell's reminders, on one warm node of a crowded machine, in three alternating runs of each build.

| work | 0.5.0 | now |
| --- | --- | --- |
| Setting it: the median and range of 9 rounds | 10.1 (9.0 to 12.3) | 10.8 (9.3 to 11.8) |
| Setting it again | 12.4 (10.9 to 18.0) | 11.4 (10.2 to 14.2) |
| Firing it, in those rounds | 9.2 (7.2 to 17.6) | 12.0 (7.5 to 19.2) |
| Firing it, in three more runs of 8 rounds: each run's median | 9.8, 10.3, 10.6 | 7.9, 9.2, 11.5 |

A renewal can still get 429 from a node that is short of CPU: a line refuses calls that have waited for half a second, and an interval of 2 ms may owe more firings than one turn may cause.

The simulated alarm now judges each replacement by its turn's time, and seed 1 catches 0.5.0's comparison with `passed`. A planted loss that needs a slow clock passed 300 seeds, since a node was
seldom down for long beside one. A wrong clock now usually comes with a death and with schedules, and 2 seeds of 500 catch it.

With [the rule for undos](deleting.md#an-undo-may-not-delete), the runtime lost about 230 lines: some 950 went, and 720 came. A review had expected 600 from schedules alone, by queueing due occurrences as events,
but those would fire after their replacement. The order of an object's schedules, which is most of that code, is still needed.

## Held turns beside changes of the cluster

An independent tester held every other turn of four objects through splits, moves, power losses, a restore, format 5 and an upgrade from it (`HeldTurnsTest`). Six seeds, with round trips of 0.2 to 80 ms,
each parked over 1,300 undos. None was lost or repeated, no event or batch lost its order, and every saga ended. So did the sagas of `ExpiringObjectTest`. It was all in virtual time, and it found two costs.

- Held turns counted against the 1,024 that may wait for a slow handler. Two batches of 1,000 calls, ten to each object that flushes at `now()`, got 762 answers of 429 from a healthy cluster with a round trip of 20 ms.
  A held line empties far sooner, so its limit is now 16,384.
- Until the cluster writes format 6, an undo can't join a line, and so waits for as long as its object is held without a break. With such a flush every 2 ms and a round trip of 20 ms, none of 20 sagas ended in 10 s, against
  104 ms at worst in format 6. At 0.2 ms the worst was 79 ms. We left it, since it ends with the upgrade.

We also suspected the rule of lengthening the longest write while 800,000 reminders fire, from about 55 to 180 ms. Counts in virtual time, with 60,000 reminders due at once, don't show it. They leave out RocksDB and the collector.

| | 0.5.0 | now |
| --- | --- | --- |
| Instants at which reminders fired | 1,645 | 1,641 |
| The most that fired at one | 84 | 84 |
| Bytes allocated for a firing, the median | 2,541 | 2,541 |
| The longest wait of another object's call | 43 ms | 46 ms |

## Inverted tests and checks

| before | now |
| --- | --- |
| `LateSchedulesTest`: an interval, a cron or a random cron that is set again while paused or throwing keeps its bills (5 cases), and `SchedulesTest.aCronThatIsSetAgain*` | The turn gets 429, and once the cause has gone the same bills come before it. |
| `aCronWhoseEventFailsCanBeReplaced`, `aLateBillThatAClientPaysAndReplaces*` | The turn must cancel first. |
| `aLateOccurrenceThatThrewFires*`, an open bug | It holds. |
| `aTimeOutSlidesDuringAPause*` | `aPausedTimeOutFiresBeforeItIsRenewedWithAnyEvent` |
| `aScheduleWhoseRowIsFull*`, `soDoesOneWhoseHandlerThrows`, `aCancelDropsWhatWasKept` | 300 refusals lose no bill, and a cancel drops what they waited for. |
| `aCallSeesALateFiringThatSetsItsOwnTimeAgain` | All three payouts come before the call. Each is still made once. |
| `noBillPassesADeletionThatASagaPutsOff` | Its step cancels first. `aStepWaitsForADeletionUntilItsSagaIsUndone` has one that does not. |
| `aSignalPassesTheDeletion*` | It is back, as an open bug. |
| The checks `paused-time-out-cannot-slide`, `lagging-interval-cannot-be-slowed`, `reordered-event-drops-late-bills`, `full-schedule-refuses-its-mending`, `many-changes-drop-failed-bills` | `owed-occurrence-holds-its-renewal` demands the 429 with its mend, and then every bill. |
| `random-cron-drops-late-bill` | Exactly those that owe a bill get 429, and all are billed. |
| `missed-occurrences-fire-separately` | Its probe of the cluster set a paused schedule again, and now uses a new object. Its verdict is unchanged. |
| `put-off-ending-holds-saga-signal`, `put-off-ending-holds-parents-signal` | They are back, as open bugs. |
| `anUndoDoesNotWaitForTheDeletionThatWaitsForIt`, which accepted two lost bills | One test demands those bills, and another the listing of an undo that would drop them. |

An independent tester read the replacements against the tests and checks that they replace, and found them as strict, but for the last row. `RenewalsTest` and `renewals-are-never-refused` did not look at the order of turns' times, and now do.
