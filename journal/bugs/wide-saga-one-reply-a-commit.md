# A wide saga took one reply for each commit

An independent tester (a model) found it on real processes. A saga with 5,000 pieces of work and keys of 400 bytes never completed, and took two
minutes to be undone.

**Cause.** Its row alone was heavier than a batch may be. So the first reply filled the batch, though the others would only have changed the same row.

**Fix.** A batch's room is measured without its heaviest row. Rows that grow with every turn, such as the journal's, are never left out.

**Cost.** A batch can be larger by one row, which is 3 MiB at most. Two such sagas on one shard still end each other's batches.

**Test.** `SagaRowTest.aRowThatIsLargerThanABatchLeavesRoomForItsOtherReplies`.
