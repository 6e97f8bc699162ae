# A hold expired while a recovery kept its saga waiting

**Found by** an independent tester. Holds of 25 s expired during a recovery, and 14 bookings that clients had seen completed ended `compensated`. They were listed.

**Cause.** A recovery stops sagas' time-outs, but not the schedules that stand in for them.

**Fix.** While it does, and for a minute after, a firing in doubt waits if it cancels a saga, or if its object has a step that may still be undone. It is listed meanwhile, and goes on once those sagas have ended. Two kinds do not wait, since the saga may need them: one that gives a signal, and one that is owed to a turn which sets it again.

**Wrong guess.** I first had owed firings wait too, and let an undo move them as it may a deletion. `HeldTurnsTest#throughARestore` showed a dropped firing.

| rejected | why |
| --- | --- |
| Hold every schedule until the recovery ends | Bills would be listed only after the step that settles them, and `assume-lost` would stop all of a shard's reminders. |
| Hold these until `end-recovery --all` | A step's key does not say whether its saga is in doubt, so new sagas would starve a busy object's schedules. |

**Cost.** One comparison for each firing. During a recovery, a busy object's schedules may wait to its end.

**Left.** A hold that a plain call made can still expire before a lost saga is repeated. A saga that is still listed a minute after `end-recovery` can lose its hold.

**Test.** `RestoredHoldsTest`.
