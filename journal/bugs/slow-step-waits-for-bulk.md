# Slow steps and schedules wait for spare time

**Found** by an independent tester, in a history checker's run with a fault every 5 s, some thirty splits, and a fifth of the keys slow at times.
These are single runs with one seed, on a crowded machine. The first two shared their cores with other tests, and the rest had eight cores.

| | schedules late, median and most, ms | sagas completed | undone by their deadline | backlog after the load, s |
| --- | --- | --- | --- | --- |
| The tester's, 0.3.0 | 172; 4,565 | 595 | 449 | 6.6 |
| The tester's, 2a283918 | 636; 25,096 | 392 | 1,011 | 32.7 |
| 0.3.0, partly beside tests at a low priority | 28; 1,155 | 1,315 | 435 | 1.1 |
| 871d8a07, with 20 thread dumps of each node | 20; 4,819 | 1,428 | 473 | 4.7 |
| With the trial fix, partly beside tests at a low priority | 76; 17,622 | 1,168 | 456 | 2.7 |
| With the trial fix, again | 98; 9,599 | 1,269 | 500 | 0.6 |

So the late schedules were confirmed, and the doubling of undone sagas was not. These runs vary too much to show what the fix gains.

**A wrong guess** was that slow handlers filled the loops. Only one of 120 samples of a loop was plainly in a slow step, and 55 found it idle.

**Cause, for steps.** A slow step is parked, and only the task for parked events puts it in its object's line. That task is bulk work. So an accepted saga waits for spare time
and for room in every channel, while new calls join the same line at once.

**A trial fix, which is not in the product.** `ObjectEngine.apply` passes the step to `Events.waitInLine` as it is parked. In simulation, beside a flood and schedules of 9 ms, the p99 of sagas with a step of 15 ms fell from 223 ms to 37.
Steps that a new leader finds parked, or that find the lines full, still wait for a bulk slice.

**Likely cause, for schedules.** It was read from the code, and its parts were not measured. In 0.3.0 each shard's schedules weighed as much as its new calls, and waited for no channel.
Now they are [bulk work](../bulk-work.md):

- All bulk work of a full loop shares a twentieth of it, by turns and not by time. That includes the clean-up after each split.
- One channel with over 1 KiB of unconfirmed bulk can hold a shard's schedules to one slice a tick, and a message to that channel can end the slice. A silent receiver does so for 4 s, so a fault every 5 s leaves little time to catch up.

A window for each kind of work, or holding back only what sends to the full channel, would narrow the rule. Neither was built, since each needs the floods measured again.

The tester later ran both releases side by side on quieter cores. The latest schedule was then 2.0 s late against 1.2, and 490 sagas missed their deadlines against 442.
