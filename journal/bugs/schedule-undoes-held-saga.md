# A hold expired while a recovery kept its saga waiting

**Found by** an independent tester. Holds of 25 s expired during a recovery, and 14 bookings that clients had seen completed ended `compensated`. They were listed.

**Cause.** A recovery stops sagas' time-outs, but not the schedules that stand in for them.

**Open.** One fix was built (fb9d1a80c) and reverted, because it [held back schedules that repeats needed](held-schedule-refuses-repeats.md). The next should hold only a schedule that an open step itself had set, which needs the schedule's row to name that step.

**What was tried.** While it does, and for a minute after, a firing in doubt waits if it cancels a saga, or if its object has a step that may still be undone. It is listed meanwhile, and goes on once those sagas have ended. Two kinds do not wait, since the saga may need them: one that gives a signal, and one that is owed to a turn which sets it again.

**Wrong guess.** I first had owed firings wait too, and let an undo move them as it may a deletion. `HeldTurnsTest#throughARestore` showed a dropped firing.

| rejected | why |
| --- | --- |
| Hold every schedule until the recovery ends | Bills would be listed only after the step that settles them, and `assume-lost` would stop all of a shard's reminders. |
| Hold these until `end-recovery --all` | A step's key does not say whether its saga is in doubt, so new sagas would starve a busy object's schedules. |

**Test.** `RestoredHoldsTest` expects the failure.
