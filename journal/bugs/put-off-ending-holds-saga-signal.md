# A put-off deletion held the signal that its saga awaited

**Found by** an independent tester, in [our fix](bills-pass-put-off-ending.md). It is in 0.6.0.

**How it showed.** A saga timed out, though the schedule that signals it was due 19 s before its time-out. On 0.4.0 it completes.

**Cause.** The schedule waited for an earlier one that deletes its object. That waited for the saga, and the saga for the schedule.

**The first fix** ran a single time that came next after such a deletion on trial, and kept its turn if it signalled the saga. It was [deleted](../owed-occurrences.md) for 0.6.0, because that turn could also cancel the deletion, so that bills ran on.
The check was then inverted to demand the time-out, and its sibling for a parent saga was removed. Both are back as their testers wrote them.

**The second fix** brought the trial back with a stricter verdict. Beside its object's state and entries, the turn could only signal or cancel sagas with a step in the object's journal.
An independent tester broke it twice: the turn could [call the deletion off through the state](passing-signal-calls-deletion-off.md), and it [passed a paused cancel](signal-passes-paused-cancel.md).
We undid it before any release had it, since wrong bills are worse than a time-out that is listed.

**Rejected,** all on paper.

| rule | why not |
| --- | --- |
| Pass only if the turn changes nothing of its object | A signal's callback can still change the state, and a handler that records its signal would time out anyway. |
| Run the deletion again on the trial's state, and pass if it still deletes | That run could still send something else, such as a final bill, and an undo may later change its mind. |
| Store the saga in each step's key | Every checkout would pay for it. |
| Let any schedule pass that a step had set, or any signal | Either may be a bill. |

**Open.** The saga times out, and the schedule is listed as stalled meanwhile. The check of this name, `put-off-ending-holds-parents-signal` and
`LateSchedulesTest.aSignalPassesTheDeletion*` demand completion, and are expected to fail.
