# One slow receiver delayed all of a shard's schedules and time-outs

**Found by** us, in [the work on bulk](../bulk-work.md).

**How it showed.** While 9,000 events waited for a slow shard, at most half of 1,000 schedules that send nothing fired in 2 s.

**Cause.** Each kind of bulk work waited while any channel's window was full, whoever had filled it.

**Fix.** A kind waits only for the channels that its own last slice sent to and left full.

That passed the test that we had, but a timer that does send to the slow shard still blocked those behind it. A receiver now counts as slow once its window has filled and 100 ms have passed with no prompt receipt. A schedule that sends to it, or a saga with a step on it, is then set aside in a second queue. An object's later schedules follow it there, to keep their order. Nothing is written, so a new leader finds them where they were.

**Cost.** Each kind can pass a full window by one more slice. The handler of a schedule that is set aside runs twice, since only running it shows where it sends.

**What is left.** The second queue holds 8,192 timers, and beyond that the others wait again. Writing timers back with a later time would need no bound, but would reorder them. A schedule's index entries, and a step that a time-out has yet to plan, are not foreseen.

**Test.** `SlowReceiverTest`.
