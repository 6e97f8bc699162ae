# A recovery runs steps that a saga never reached

**Found by** an independent tester. It is a regression: 0.4.0 passes.

**Harm.** During a recovery, a saga whose first step refuses its input has all its later steps' functions run on that input.
Here a booking for a billion seats is refused, and the step that makes a call for each seat is then run all the same. All 12 such sagas
were quarantined, some clients got 500 in place of the refusal, and on a cluster of one node the heap ran out. Any client can do this to a restored cluster,
and it also holds up the other work of that loop.

**Promise.** A refusal undoes a saga, and its later steps are not run (sagas.md). A restored cluster serves clients at once (backup.md).

**Trigger.** A saga in doubt ends, and a later step's function relies on an earlier step or `require` having accepted the input.

**Cause.** `SagasInDoubt.ended` has `Courses` run every step's function, of every version, to list the keys of other courses. `begin` does so too
if there are two versions, and `otherKeys` for each listing. That runs as the saga's own code, so the saga is quarantined for it.
`MOST_COMPARED` bounds only the children that are looked into.
