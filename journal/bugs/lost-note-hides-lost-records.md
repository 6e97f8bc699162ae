# A sink's note was lost with its records

**Found by** an independent tester. A sink was stopped during `assume-lost`. It then applied "c" to a wallet that had lost "a" and "b".

**Cause.** The note of its history was among the lost writes, and a sink with no note was taken for a new one. A restore dropped every note, and setting the offsets dropped that sink's until it ran again.

**Fix.** While the directory's shard recovers, a sink with no note is of an unknown history, and fails until its offsets are set. Setting them notes the present history. A restore keeps the notes.

**Cost.** A sink that is really new must have its offsets deleted once, if it is made during a recovery. Offsets that were set while Skald was down must be set again.

**Not covered.** A sink whose note is lost, and that stays stopped until after `end-recovery`, looks just like a new one.

**Test.** `SinkNotesTest`.
