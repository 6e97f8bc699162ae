# One slow receiver delayed all of a shard's schedules and time-outs

**Found by** us, in [the work on bulk](../bulk-work.md).

**How it showed.** While 9,000 events waited for a slow shard, at most half of 1,000 schedules that send nothing fired in 2 s.

**Cause.** Each kind of bulk work waited while any channel's window was full, whoever had filled it.

**Fix.** A kind waits only for the channels that its own last slice sent to and left full.

**Cost.** Each kind can pass a full window by one more slice.

**Test.** `SlowReceiverTest`.
