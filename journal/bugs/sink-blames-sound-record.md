# The sink blamed a sound record for the size of its batch

**Found by** an independent tester. Behind a proxy with a limit of 1 MiB, the task failed, and named a record of a few bytes as too large.

**Cause.** A batch could pass its size by a whole record, counted only values, and charged a refusal of the whole to its first record.

**Fix.** A record joins a batch only if it fits, keys included. A batch that gets 400 or 413 is halved, and batches then grow again slowly.

**Cost.** None without such a proxy.

**Test.** `PipelineTest.aBatchThatAProxyFindsTooLargeGoesInSmallerOnes`.
