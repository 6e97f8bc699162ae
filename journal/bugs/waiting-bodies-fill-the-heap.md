# Schedules that wait for a slow handler keep their events in the heap

**Found by** an independent tester (a model), on one real node of 768 MiB with no fault. The fix of [due-schedules-fill-the-heap](due-schedules-fill-the-heap.md) made it: 0.6.0 passes.

**Harm.** The node halts with `OutOfMemoryError`. This breaks the promises that `memory` bounds the process, and that values up to each limit work.

**Trigger.** Many objects each have one schedule with a large event and a slow handler, and they fall due together.

**Seen.** `checks/finds/waiting-bodies-fill-the-heap` has 800 events of 900 KB, which take 200 ms each. The node halted in 3 runs of 3. Two logged that error, and the third exited with 70 and logged no cause. With a quick handler the node stayed up (one run, for 25 s).
So did 0.6.0 (two runs, for 25 and 60 s). With 1,000 events of 400 KB and 50 ms it stayed up too (one run, for 30 s).

**Cause** (read). `Firings.fire` queues a `Due`, which holds the event's body, and charges 0 bytes for it. `Backlog.awaited` holds it too. A line takes 1,024 for each handler and shard. 0.6.0 queued only the `Timer`, and read the row again.

**Siblings** (read). `Firings.aside` holds a `Due` for each schedule that sends to a slow receiver, and `Backlogs.await` one for each backlog behind a schedule that was put off.
The rows stay due, so the next leader should fill its heap likewise. That was not run.

**Fix.** Lines and backlogs hold a `Ticket`, which has only the timer and its occurrence. The event is read again from its row when its turn comes, as in 0.6.0.

**Test.** Only the check, since no budget counts what is no longer held.
