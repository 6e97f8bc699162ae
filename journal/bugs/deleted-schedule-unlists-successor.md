# Removing a deleted object's schedule took its successor's off the list

**Found by** an independent tester, on real nodes.

**How it showed.** A large account with a paused bill was deleted, and opened again with a new bill. That left the stalled list, and in two accounts of three a later schedule fired before it.

**Cause.** A deleted object's rows are removed bit by bit, and a stalled entry is keyed by the object and the schedule's name, with no life. So removing the old bill cleared the new one's entry.
The entry also says why a schedule is stalled, and a missing one was taken for a handler that had thrown, which later schedules may pass.

**Fix.** A deleted schedule's removal leaves the entry if the present life has a stalled schedule of that name. And a schedule with failures but no entry now holds later ones until its next try, which covers entries that were cleared earlier.

**Rejected.** Putting the life in the entry's key, which needs a new encoding and a reader for both.

**Cost.** Removing a deleted schedule looks up its object's row. We did not time that.

**Tests.** `ReopenedSchedulesTest`, and the check of this name. The seeded simulation deletes objects with failing schedules, but pauses none of them.
