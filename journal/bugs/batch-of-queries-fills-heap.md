# Read-only queries filled a node's heap

An independent tester (a model) found it on real processes. A few thousand queries with results of 200 KB, from one Java client, halted a node of 768
MiB.

**Cause.** Each shard could answer its part of a batch with 16 MiB whatever the node's memory, and the gateway kept every part, uncounted, until the
last had come.

**Fix.** A shard's allowance follows its share of memory. `HeldAnswers` counts parts as they arrive, for batches and listings, against a limit for
each loop that follows the node's memory. What does not fit is replaced: by 429 for a read, and by 503 for anything that may have written, since 429
would promise that it had no effect. A request's first answer always fits, so repeats get on.

**Cost.** On a small node, large batches take more round trips.

**Test.** `LargeAnswersTest`.
