# Large events filled the heap

An independent tester (a model) found it on real processes. Two nodes of 768 MiB had 24 shards, and small calls each sent four events of 1 MB. Nodes halted six times in 40 s in our run.

**Cause.** The tester read the code, and blamed channels that each resend a whole parcel. A heap dump showed no one culprit. Of 272 MiB, 75 were applied batches, 55 the unpacked bodies of sealed batches,
36 uncommitted rows, 34 the effects of turns that ran off the loop, 36 inboxes with their look-aheads, and only 6 frames. Each had a bound for one shard, and none for the node.

**Fix.** Each is charged to [a budget of the whole node](../memory-budgets.md). A large sealed batch is kept only in its packed form.

**Cost.** A leader unpacks its own batches of over 512 KiB. A receiver with no room drops parcels, which come again after a time-out. A slow handler whose effects suddenly grow may be run twice.

**Test.** `SmallHeapTest` and `BudgetTest`.
