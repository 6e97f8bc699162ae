# A put-off deletion held the signal that its saga awaited

**Found by** an independent tester, in [our fix](bills-pass-put-off-ending.md). No release had it.

**How it showed.** A saga timed out, though the schedule that signals it was due 19 s before its time-out. On 0.4.0 it completes.

**Cause.** The schedule waited for an earlier one that deletes its object. That waited for the saga, and the saga for the schedule.

**Fix.** A single time that is next after such a deletion is run on trial. It counts only if it signals or cancels a saga that may undo a step on the object, and sends, calls and schedules nothing else.
Otherwise its effects are thrown away, and it waits as before. So it passes no occurrence but the deletion, and starts no bill. A step's key does not name its saga, so the step is looked up in the object's journal.

**Rejected.** Letting it pass held occurrences too, since its signal may carry what they write. Storing the saga in each step's key, which every checkout would pay for.

**Cost.** The handler runs again each time the deletion is retried, until it passes or the object is deleted.

**What is left.** The saga still times out if another occurrence lies between the deletion and the signal, or if that turn also sends or calls. So it does if the step has left the journal or was taken in format 4, or if the object has over 32 schedules. The schedule is listed as stalled meanwhile.

**Tests.** `LateSchedulesTest.aSignalPassesTheDeletion*` and `unlessItIsAnotherSagas*`, and the check of this name.

An independent tester showed that a signal for that saga's parent still waits, as `put-off-ending-holds-parents-signal`. The object's journal names only the child that took the step.
