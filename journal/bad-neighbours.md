# One handler's trouble is not everybody's

## The problem

A handler of 100 ms that clients called 20 times a second gave unrelated checkouts a p99 of seconds, and caused elections. A handler that hung for every key
cost 348 threads. 600,000 events that threw gave a p99 of 10 s. Events that doubled round a cycle wrote 2.9 GB in 35 s, and no command stopped them.

## Slow handlers

Fair shares can't help. A checkout passes through about three loops, so a turn of 400 ms must take under 1% of a loop's time to stay out of the p99. Slow code has to leave the loop.

That is cheap to do here, because a handler changes nothing: it returns a state and a list of effects. The turn is attempted as usual, unwound when it reaches a slow handler, and
attempted again with the outcome. So calls, events, schedules and steps keep their one path, idempotency checks included.

| question | options | choice |
| --- | --- | --- |
| What about other turns on that object meanwhile? | Hold them all, and undos wait for slow code. Hold none, and a busy object's slow turn never ends. | Calls, events and schedules wait. Quick steps and undos overtake, and the slow turn is run again, the fourth time on the loop. |
| What is slow? | One run over 10 ms, which any collection pause produces. | Twice running for one object, or slow runs outweighing fast ones twenty to one for the handler. Time spent reading the store is left out. |
| How does it read collections? | A snapshot, which the layered rows can't give cheaply. | It asks the loop and waits. A page is one such request. Beyond 256, the turn goes back to the loop. |
| Slow steps? | Hold the channel, and every saga on it waits. | Park them as events are. |

The side threads run at a low priority, and we first timed them by the wall clock. On a saturated machine, a quick handler that had once looked slow
would then go on looking slow. In one such run, 743 of 4,989 calls to a quick handler were refused. They now leave out the time that they wait for a core.

A parked step needed a new safety rule. Its undo leaves a fence, but the saga then releases the fence, perhaps before the step's turn. So the undo also withdraws the parked step.
Without that, seed 17 fails; applying an overtaken turn fails seed 69. Both are planted bugs.

## Hangs

After one hang the handler counts as slow, so further hangs cost a side thread and not the loop. At first that took three hangs, as slowness does, and the three
standstills cost elections. Eight keys that hang pause the handler. We first counted them for ever, which would have paused a sound handler for one bad key a day, so a thousand good runs now clear the count.

Code that returns late is retried once in ten minutes. The loop and the side threads at first remembered that separately, so a handler that ran first on one and then on the other got two retries.

## Events that throw, and events that multiply

A low weight is not enough for either, since the scheduler hands out all spare time, and such work turns spare time into disk. Resting the whole background class would have
made other objects' parked events wait behind the mass. Instead, each handler's unproductive turns are given due times at least a millisecond apart. Nothing else queues behind them, and a mended handler's
backlog drains at a thousand queues a second for each shard.

A cycle can't be refused, as it has no client. A separate lane for events would have kept steps ahead of it, but old events could then be overtaken across an upgrade. A count of hops in each event
would have changed the format, and allowed 65,000 events before it acted at a depth of 16. So when an inbox is congested and events are sending most of the messages, the top sender is demoted: its events are
parked as they arrive. It is slowed as well only if it sends more than one message and those lead back to it. Without that last test, an honest pipeline of two stages could have been slowed for good after one overload.

## Huge collections

A deletion scanned from the start of the collection each time, past all that it had removed. It now keeps a cursor, and runs in the background class.

## On real processes

`BadNeighboursTest` holds each case to a p99 of 100 ms in virtual time. `bench trouble` was run only on a machine with about twice as many runnable threads as cores, where checkouts missed 100 ms with no trouble at all. So
these runs show the behaviour, and not the target. All checkouts finished in each, every promise held, and the nodes named each culprit.

| troubles, all at once | checkouts a second | p99 before the trouble, ms | p99 from 10 s on, ms | also |
| --- | --- | --- | --- | --- |
| Slow calls, a slow schedule, hangs, events that throw, a cycle | 5,000 | 725 | 410 | 30 threads lost; no turn of the cycle after `skald pause` |
| Slow calls, slow actions, 3 million entries deleted and a queue paged | 5,000 | 124 | 185 | No page failed or was refused |
| Slow actions, 180,000 events that throw, 900,000 entries deleted and a queue paged | 1,500 | 151 | 154 | No page failed or was refused |
| Slow calls, a slow schedule, hangs, 150,000 reminders | 1,500 | 177 | 224 | The last reminder fired after 0.9 s |
| A cycle, and a node killed | 1,500 | 795 | 528 | A node's disk grew by 289 MiB in 25 s, with the checkouts |

The first ten seconds are bad when a handler hangs: a p99 of 4 to 7 s, since every node's first hang stops one of its loops at about the same moment.
