# One object's due schedules filled the heap

**Found** by an independent tester. An object had 270,000 due schedules with a slow handler. A node of 768 MiB ran out of heap, and so did the next leader.

**Cause.** While the earliest waited for its handler, each later one was held in memory, with no bound.

**Fix.** They stay in their rows, behind [a cursor for that object](../schedule-backlogs.md), which gives the options and the cost.

**Test.** The check of this name shows the heap. `ScheduleBacklogTest` checks order and scans, and the simulation's `Procession` runs such backlogs beside all faults.
