# A recovery holds a schedule back, and so refuses the repeats that need it

**Found by** an independent tester. It is a regression from the fix for `schedule-undoes-held-saga`: 84efea080 passed, in one run.

**Harm.** A purchase that the client had seen completed is undone for good when the client repeats it, as the checklist tells it to. `--same-course` does not help.

**Promise.** `docs/restore.md`: "Recurring schedules fire each occurrence since the backup", at step 2, and clients repeat their requests at step 3. Further down, the page does say that such a schedule waits, but not that repeats go ahead of it.

**Trigger.** A schedule pays an allowance into an account. An unrelated purchase has an open step on that account at the backup. A second purchase spends the allowance. The cluster is restored, and the client repeats the second purchase.

**Seen.** The repeat ended `compensated` with "insufficient funds", 30 s after the allowance was due. With `--same-course` given first it did the same, after 19 s. That is 2 runs of 2. It completed if the first purchase had ended before the backup.

**Cause,** read, and the schedule's entry in `skald stalled` agrees. `Turns.checkDuringRecovery` holds any firing whose object has a step that may be undone, whatever the firing does. Other turns of that object go on without it. Step 3 comes before step 5, so every repeat sees the object as if no schedule had fired since the backup. A saga in doubt that waits for an operator keeps its step open, so one is enough.

**Siblings,** read.

- A saga of the backup whose later step needs the schedule, such as one that collects a lot after its auction has closed, is refused too.
- A repeat that the old cluster refused, because a schedule had closed an offer, is now accepted.
- A schedule that gives a signal is said not to wait, but stays behind an earlier one of its object that does.

**Test.** `checks/finds/held-schedule-refuses-repeats`.

**Fix.** That change is reverted. It guessed from an open step that a schedule was a saga's time-out, and a wrong guess undid a purchase silently, where the old bug at least lists what it undoes.
