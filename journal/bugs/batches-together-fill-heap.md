# Batches that came together held their answers without bound

**Found by** an independent tester, by reading. Its bursts filled most of a heap, but halted no node. In the test kit, 200 batches that waited for one dead leader held 320 MB
on a loop whose limit is 8 MiB.

**Cause.** [Answers that can't be dropped](held-answer-reorders-batch.md) were paced for each batch alone. The loop refused work once it was full, but a burst is sent before its first answer comes.

**Fix.** Such a group now reserves room on its loop before it is sent, and waits its turn if there is none. After 2 s it gets 429, without having run. It reserves the largest recent
answer of each of its handlers, or the most that any can give until one has answered.

**Rejected.** Always reserving the most: ordinary batches of small commands would have gone three groups at a time for each loop. Dropping answers above a second limit: that is the earlier bug.

**Cost.** Batches with large results, and those before a handler's first answer, wait for each other. The size is a forecast, so a burst in which a handler's answers suddenly
grow is not bounded by it. A strict bound needs each leader to be told its share, which is a new field in the frame.

**Test.** `LargeAnswersTest.batchesThatComeTogetherAndWaitForOneShardHoldBoundedAnswers`, which failed before.
