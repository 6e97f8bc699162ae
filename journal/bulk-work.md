# One rule for bulk work

## The problem

When 1.7 million sagas timed out together, 2% of live checkouts finished for 70 s. Only schedules yielded, and what they sent did not.
These are single runs of `checks/scale/floods`, on three nodes of one core. 300,000 pieces fall due beside checkouts at a third of the capacity. "Before" is 92356264.

| | checkouts refused, before and after | their p99, ms | the bulk took, s |
| --- | --- | --- | --- |
| Signals | 90%; none | 8,825; 308 | 9.8; 14.0 |
| Time-outs | none; none | 433; 149 | 6.9; 9.2 |
| Schedules | none; none | 231; 345 | 3.0; 3.4 |
| Time-outs that fell due while all nodes stood still | 63%; 11% | 4,986; 3,893 | 6.9; 10.6 |

The last row includes the recovery from the pause, shared its cores with other work, and was run before the window adapted. Checkouts are not free of the bulk: their median rises from 16 ms to between 43 and 72, since every round is full.

## The rule

Bulk work runs in spare time, with a floor of a twentieth, and sends only as fast as its receivers are prompt.

**Why at the source.** A time-out's undo is like any other, and marking it would need a second urgent lane. If time-outs are released slowly, their undos can keep first place, since few are ever waiting.

**Why a floor and not a weight.** Accepted work outweighs new work 16 to 1. A weight below that left bulk 1% of a busy loop, which failed the test that nothing starves.

**Why a window.** A low share is not enough where sending is cheap and handling is dear, or where many idle shards send to one.

| window of unconfirmed bulk, for each channel | simulated checkouts beside undos of 200 µs |
| --- | --- |
| 64 KiB | p99 of 1.5 s, and a third refused |
| From 1 KiB, growing while parcels are handled within 10 ms | The same, because a time-out runs no handler, so one simulated slice released them all |
| **The same, and a full window ends the slice** | p99 of 122 ms, and none refused |

## Events

A call that signals a thousand sagas is live work, so no source can be slowed. Steps therefore got a lane of their own. Events kept the old lane, which keeps each sender's order through an upgrade.
Sagas from earlier releases stay on it too, so that no key's release overtakes its step.

| the events' lane could be | verdict |
| --- | --- |
| Always bulk | Checkouts whose steps send events would build a backlog without limit in an overload. |
| Bulk once it has a backlog | A windowed fan-out never has one, and would take the loop. |
| Two lanes | One sender's live event would overtake its bulk. |
| **Live for as many bytes as live work has sent** | Chosen. It drains as fast as live work fills it, plus the floor. The count is a byte or two in a parcel's head, and is not logged. |

Only the last was built. A slow lane looked to its sender like a dead leader, so a receipt now says that parcels are queued.

## Using idle time

The pacer of rounds slept while schedules were due. It now sleeps only if no turn is left. Signals took 26 s before that and 14 s after, though the machine's speed differed too.

## A floor under the windows

An independent tester kept 9,000 events passing between objects, and other objects' schedules and time-outs were up to 35 s late. Events ignore the events' window, or two shards could wait for each other.
So they kept it full, and the floor of a twentieth was only for work that had room. Each kind of work that waits for room now has one slice in each tick regardless.
A window for each kind would let timers run at full speed, but needs a count for each kind in every channel, and was not built.

## What is left

- A live event waits behind bulk that is on its way to the same shard.
- One slow receiver [slowed all of a shard's schedules and time-outs](bugs/slow-receiver-delays-schedules.md).
- Calls that bulk work makes are not held back at the source. They queue at their service like any others.
