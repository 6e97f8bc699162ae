# A node that caught up filled its heap

An independent tester (a model) found it on real processes. A node of 1 GiB missed 30,000 writes to states of 36 KB. It halted as it caught up, and again at each start, on its own log.

**Cause.** Entries are compressed, and appends and reads were limited to 2 MiB of that. A replica asked whether it had room only between them, and then applied them whole. One could unpack to hundreds of megabytes.

**Fix.** A replica asks [the node's budget](../memory-budgets.md) before each entry. The rest wait in their packed form, or are read again in a replay. A folder on which 0.4.0 halts therefore starts.
A leader applies its own entries regardless, since one whose store is stuck could otherwise never hand over. One that is elected with entries that it can't apply steps down.

We first made each entry wait for the replica's own share too. With the tiny shares of `MovingTest`, a learner then never drew level under load.

**Cost.** Catching up goes no faster than checkpoints are saved.

**Test.** `CatchUpTest`, for an append and for a replay.
