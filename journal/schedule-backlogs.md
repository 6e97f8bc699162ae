# An object's backlog of schedules

## The problem

A shard has one queue of schedules, in order of due time, and an object's occurrences fire in order. So when an object's first schedule must wait, the queue has to get past its others. An independent tester broke both ways in which it did.

- Behind a slow handler, each was held in memory. A million filled the heap of one leader after another.
- Behind one that had been put off, each firing scanned its object for an earlier occurrence, and was itself put off while that search lasted, which kept the search necessary. One reminder that threw slowed the rest to 100 a second.

## Options

| option | verdict |
| --- | --- |
| Put the waiting ones off in their rows | Every row is written again at each try. That was the second bug. |
| Move them to a table in order of object and time | It is the cleanest, but needs a new format, and the old search would have to stay for the roll and for rows that exist. Not built. |
| **A cursor for the object over the queue's own rows** | Chosen (`Backlogs`). Nothing is written, and a leader of 0.6.0 finds what it expects. |

## The rules

- An object has at most one schedule in a slow handler's line, or set aside for a slow receiver. The queue passes its others to its backlog, which keeps the first few keys and the place of the rest. That replaced the followers, the groups with taken schedules, and the schedules' use of `SetAside`.
- An object that fills a whole read-ahead of the queue gets a backlog too. Backlogs take turns with the queue, so even a handler that is just quick enough for the loop delays no other object.
- Only a schedule that has been put off can be out of order in the queue. So the search of a large object keeps only those, reads its rows once, and moves nothing meanwhile. One that threw starts no search, since later ones pass it.
- One page of rows serves every backlog that goes on in it. A thousand interleaved backlogs would otherwise each read the rows of all.
- Of a large backlog behind a paused schedule, only the first is listed as stalled.

## What it gave

One object has reminders that fall due at 1,000 a millisecond, and 30 others have one each, 3 s later. These are single runs on one node with four cores of a crowded machine.

| reminders | build | all had fired after, s | the others were late by, s |
| --- | --- | --- | --- |
| 10,000, of which one throws | 0.6.0 | 37.3 | 34.3 |
| | now | 0.9 | 0.1 |
| A million, of which one throws | now | 8.9 | 0.2 |
| A million, of which none throws | 0.6.0 | 6.7; 9.8 | 3.7; 6.9 |
| | now | 14.6 | 1.7 |
| | our first version | 11.5 | 1.2 |

The two runs of a million with this build do the same work, so their difference is the machine's noise. A sound backlog of a million may well take half as long again as it did.

With a handler of 50 ms and 270,000 long names, a node of 768 MiB had run out of heap within two minutes. It now fired 3,253 in 197 s, and stayed up.

**What it costs.** The shard's queue still reads a backlog's keys once, to get past them, and the backlog reads them again. A new leader does so again.

**Wrong guesses.** We first meant to hold the order of sub-queue and set-aside list in step, and found a livelock between them on paper. Treating that list as one more line removed it.
Backlogs first had a task of their own. Overdue schedules then caught up 2% later on four seeds, which failed `BackgroundWorkTest`. In one task, a backlog that had just been opened was found empty and closed, until opening it gave the queue the next turn.
Four tests of `LateSchedulesTest` had used one object's 9,000 schedules to make another's late. They now spread those over 300 objects.

**What is left.** Beyond 4,096 backlogs that no line holds, further objects give way in their rows, as small ones do. Rows of format 5 have no record of what was put off, so `PutOffs` keeps its bound for them.
