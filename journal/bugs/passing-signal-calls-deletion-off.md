# A signal that passes a deletion can still call it off, through the state

An independent tester found it, on real nodes.

**Harm.** An object that was due to be deleted lives on, and its bills run on. Those that the deletion held fire after a later schedule.

**Promise.** An object's occurrences fire in order of time (`docs/objects.md`). That page lets a signal pass if it "only changes the state",
so the passing is as documented. But the [first such fix](put-off-ending-holds-saga-signal.md) was deleted for this very harm, which the stricter trial is meant to prevent.

**Trigger.** A schedule deletes its object unless the state says otherwise, and a saga puts that off. A later schedule signals the saga, and changes that state.

**Seen.** `passing-signal-calls-deletion-off` failed in two runs of two, with 26 bills for a rental that was to end after 3. It passed when the
signal left the state alone. In one run at 929b5a6eb the saga timed out, and the rental was deleted.

**Cause** (read). `WaitingDeletions.mayBePassedBy` judges only the turn's outward effects. The deletion's handler is later run again, on the state that the signal has left.

**Siblings** (read). An entry of a collection that the signal's turn writes would do the same.

**Fix.** We [undid the passing](put-off-ending-holds-saga-signal.md), which no release had. The saga times out, as in 0.6.0.

**Test.** The check of this name.
