# After a restore, a handler's call could be made twice with nothing listed

**Found** while mending [an independent tester's find](restore-bills-replaced-schedule.md).

**How it showed.** A bill was moved to another time after the backup, and charged. The restored cluster fired it at its old time, and so under another name. Nothing told the operator.

**Cause.** Only sagas were listed for reconciling.

**Fix.** Each handler's call in doubt is listed with its key when it is applied, or when its callback hears of a refusal. As with sagas, the entries show from `end-recovery` on. That also covers a call to which the lost cluster's operator gave a new key.

**Why it does not wait.** The restored cluster holds the same bytes whether or not the schedule was moved, so it would have to hold every scheduled call. See [work in doubt](../work-in-doubt.md). Nor can the entry give the lost key, since the schedule may have been moved to any time.

**What is left.** The second charge is made, and the operator reverses it. A saga that such a schedule starts is listed with its own keys only. A schedule that changes only objects is not listed, since the lost cluster's objects are gone.

**Cost.** A row for each such call, until it is dismissed.

**Test.** `ChangedSchedulesTest.aBillThatWasMovedSinceTheBackupIsListedWithItsKey`.
