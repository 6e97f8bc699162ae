# A hold expired while a recovery kept its saga waiting

**Found by** an independent tester. Holds of 25 s expired during a recovery, and 14 bookings that clients had seen completed ended `compensated`. They were listed.

**Cause.** A recovery stops sagas' time-outs, but not the schedules that stand in for them.

**Fix.** From format 7, a one-off schedule names the step that set it. After a restore it waits while that step can still be undone, for as long as sagas' time is stopped and two minutes more. It is listed meanwhile, and later schedules pass it. Nothing is inferred from what its handler does.

The backup can't show whether the lost cluster confirmed the hold, or let it expire and sold the seat again. So holding it would have the second buyer's repeat refused, which is the same bug for another saga. A step in doubt that such an object refuses is therefore handed back to its saga, and tried again until the schedule has fired or been cancelled.

That needs the second saga to outlast the schedule. Sagas had between no time and five minutes after `end-recovery`, by when their deadline had last been put off. They now have the full five, and so has a saga whose step is handed back. I first forgot the repeats that come after `--same-course`, which timed out.

**Cost.** About 14 bytes on such a schedule. An abandoned hold lasts until two minutes after the recovery. A saga's later step that reads the object sees it as if the schedule were late.

**Left.** These still fire: a recurring schedule, one that an event or format 6 set, one whose saga has passed its point of no return, one that a turn sets again, and any after `assume-lost`, where other shards' sagas do time out. A refused command is not tried again.

## Why it stays

An independent tester then showed that both histories do not always end as they did. A held expiry can have [another object refuse a repeat](held-expiry-refuses-elsewhere.md), or [give a seat to the wrong one of two buyers](held-seat-goes-to-refused-buyer.md).

One backup is the start of both histories: the hold was confirmed, or it expired and was sold again. Firing is wrong in the first, and holding can be wrong in the second, and nothing that survives says which happened. A repeat does not carry its first time, so the lost order can't be rebuilt.
We chose by how much each needs, and did not measure it. Firing undoes every saga that was open at the backup and whose hold is shorter than the recovery. Holding needs a hold that was abandoned, and that expired and was sold again within the lost time, which the archive keeps to seconds.

## The first fix

It (fb9d1a80c) held any firing that cancelled a saga, or whose object had an open step. It was reverted, because it [held back schedules that repeats needed](held-schedule-refuses-repeats.md).

**Wrong guess.** Owed firings first waited too, and an undo could move them as it may a deletion. `HeldTurnsTest#throughARestore` showed a dropped firing.

| rejected | why |
| --- | --- |
| Hold every schedule until the recovery ends | Bills would be listed only after the step that settles them, and `assume-lost` would stop all of a shard's reminders. |
| Hold these until `end-recovery --all` | A step's key does not say whether its saga is in doubt, so new sagas would starve a busy object's schedules. |

| Have each held schedule ask its saga whether it still waits | Exact, but it takes two new messages and the saga's id in the row, to improve only on an operator who ends the recovery before settling the list. |

**Test.** `RestoredHoldsTest`, which also expects the failure for a recurring sweep. In the seeds, each toll's step sets such a schedule.
