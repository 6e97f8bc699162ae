# Behind a waiting deletion, a signal passes an earlier cancel whose handler is paused

An independent tester found it, on real nodes.

**Harm.** An object's schedules fire out of order, and a saga completes though its cancel was due first.

**Promise.** A paused handler's schedules wait, "as do its objects' later schedules" (`docs/overload.md`). Each occurrence waits for all
earlier ones, except those whose handlers threw (`docs/objects.md`). Signals that pass a deletion [keep their order](put-off-ending-holds-saga-signal.md).

**Trigger.** A schedule's deletion waits for a saga. A later schedule would cancel that saga, but its handler is paused. A third signals the saga.

**Seen.** `signal-passes-paused-cancel` failed in two runs of two. The saga was cancelled as it should be with no pause, and for an object
beside it that was not being deleted. In one run at 929b5a6eb neither schedule passed the deletion, and the saga timed out.

**Cause** (read). `Firings.passes` takes any `Failure` for a trial that may not pass, though a paused handler has not run at all. The schedule is then
listed as `WAITS_FOR_DELETION`, which `ScheduleOrder.mayTryToPass` lets later ones overtake. `runTurn` tells those apart, as `UNTRIED`.

**Siblings** (read). So is a schedule passed that needs another build during a roll, is put off as fatal work, or meets a node that is short of memory.

**Fix.** We [undid the passing](put-off-ending-holds-saga-signal.md), which no release had. The saga times out, as in 0.6.0.

**Test.** The check of this name.
