# Many small backlogs of schedules fill the heap

**Found by** an independent tester (a model), on one real node of 768 MiB with no fault. It came of trying the fix of [due-schedules-fill-the-heap](due-schedules-fill-the-heap.md), and 0.6.0 passes its check.

**Harm.** The node halts with `OutOfMemoryError`. This breaks the promise that `memory` bounds the process, however many schedules there are.

**Trigger.** Thousands of objects each have a few dozen due schedules with a slow handler, on a node that leads many shards. Keys and names are long.

**Seen.** `checks/finds/many-backlogs-fill-the-heap` has 9,000 objects on 12 shards, each with 34 schedules that take 50 ms. Keys and names have about 480 bytes. The node exited with 70 about 15 s after they fell due, in 3 runs of 3.
One run logged the error, and its collector's log showed 286 of 288 MB in use after a full collection. The other two logged no cause.
With a quick handler the node stayed up (one run, for 30 s). So did 0.6.0 (two runs, for 30 and 60 s). Short names were not tried.

**Cause** (read). `Backlogs` means to keep 8,192 keys in all, but each backlog keeps at least 32. A shard may have 4,096 backlogs, and 1,024 more in each slow handler's line. No budget is charged for them, and each shard has its own.
Here that comes to 9,000 times 32 keys of 1 KB.

**Siblings** (read). A paused handler or a slow receiver opens backlogs in the same way. The rows stay due, so the next leader should fill its heap likewise. That was not run.

**Fix.** Their keys are charged to a budget of the node, a 48th of its heap. While that is spent, a backlog keeps only its first key.

**Cost.** It then reads a page of 32 rows for each firing, unless other backlogs share that page. A backlog's few fixed keys are still bounded only by the number of backlogs.

**Test.** `ScheduleBacklogTest.backlogsKeepTheirOrderWithinTheNodesBudget`, and the check.
