# A sink's note was lost with its records

**Found by** an independent tester. A sink was stopped during `assume-lost`. It then applied "c" to a wallet that had lost "a" and "b".

**Cause.** The note of its history was among the lost writes, and a sink with no note was taken for a new one. A restore dropped every note, and setting the offsets dropped that sink's until it ran again.

**Fix.** While the directory's shard recovers, a sink with no note is of an unknown history, and fails until its offsets are set. Setting them notes the present history. A restore keeps the notes.

**Cost.** A sink that is really new must have its offsets deleted once, if it is made during a recovery. Offsets that were set while Skald was down must be set again.

**After the recovery.** That first fix missed a sink whose note is lost, and that stays stopped until after `end-recovery`. It looks just like a new one: Connect tells a task where it begins, but not whether that place was committed.
So ending the directory's recovery now leaves a row that keeps the doubt, and every later new sink of that cluster must have its offsets deleted once. A recovery that ends at format 4 leaves none, or the upgrade would stop every sink of a cluster that was once restored.

**Test.** `SinkNotesTest`.
