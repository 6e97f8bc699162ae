# A put-off deletion held the signal that its saga awaited

**Found by** an independent tester, in [our fix](bills-pass-put-off-ending.md). No release had it.

**How it showed.** A saga timed out, though the schedule that signals it was due 19 s before its time-out. On 0.4.0 it completes.

**Cause.** The schedule waited for an earlier one that deletes its object. That waited for the saga, and the saga for the schedule.

**The first fix** ran a single time that came next after such a deletion on trial, and kept its turn if it signalled the saga. It was [deleted](../owed-occurrences.md) for 0.6.0, because that turn could also cancel the deletion, so that bills ran on.
The check was then inverted to demand the time-out, and its sibling for a parent saga was removed. Both are back as their testers wrote them.

**Fix.** The trial is back, with a stricter verdict (`WaitingDeletions`). Beside its object's state and entries, the turn may only signal or cancel sagas that have a step in the object's journal, themselves or through a child.
If it sets or cancels any schedule, sends, calls, deletes, refuses or throws, it is thrown away and waits as before.

It now passes the bills that the deletion holds too. Those are void unless the deletion is called off, and a rental with bills had still timed out. It passes an earlier single time only once that has had its own trial, so signals keep their order.
The stalled entry records a trial in a second byte, which 0.6.0 does not read.

**Rejected.** Storing the saga in each step's key, which every checkout would pay for. Letting any schedule pass that a step had set: a step may set a bill. Letting any signal pass: one to another saga may be a bill.

**Cost.** Each single time that is held runs again whenever the deletion is retried, and one that signals searches the journal. No other firing does more.

**What is left.** The saga still times out if that turn does more, if the step has left the journal, or if the object has over 32 schedules. The schedule is listed as stalled meanwhile.
If an undo later moves the deletion, the held bills fire after the signal that passed them.

**Tests.** `LateSchedulesTest.aSignalPassesTheDeletion*` and the three after it, `Rental` in the seeded simulation, the check of this name and `put-off-ending-holds-parents-signal`.
