# A committed batch that no replica could read

An independent tester (a model) found it on real processes. Cancelling 200 sagas whose 100 calls each had stalled with a long reason halted two of
three nodes with "a batch is too long", and again at every restart.

**Cause.** Each kind of row guessed its own weight, and the default guess was 0. A saga's left out its branches' reasons, so 150 KB weighed 3 KB and
the batch grew far past 2 MiB. The leader limited only the packed size, while readers limited the unpacked size, and only after the commit.

**Fix.** The guesses are gone: `Rows` encodes a row to learn its size, so a new field can't be forgotten. Rows that are only bytes know their size,
and a saga with 32 branches or more gives an upper bound. Readers take any batch that LZ4 could have made, so a folder that holds one opens; that
needed more bits for an offset in `ChangeIndex`. Until format 3 is agreed, a leader refuses to seal a batch that an older replica would not read.

**Cost.** A row is encoded at each change as well as at the seal. We did not measure that.

**Test.** `SagaRowTest.aBatchWeighsAllThatASagaWithStalledCallsWrites`, and `RowsTest.aCommittedBatchThatUnpacksToMoreThanAnEntrysLimitIsRead` and
`noBatchIsSealedThatAnOlderReplicaCouldNotRead`.

**On the way.** We first kept the 24 bytes that each change was charged for its row's small fields, which were now counted twice.
`BadNeighboursTest.aNodeDiesWhileAHandlerHangsAndACycleRuns` then had a p99 of 108 ms against its limit of 100. We blamed a change to pausing,
wrongly: undoing that gave the same figures. With the true overhead of 8 bytes it passes. It had 92 ms before any of this, so it has little margin.
