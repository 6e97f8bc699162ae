# Splitting a shard with two million queued calls took both halves down

An independent tester (a model) found it on real processes. Neither half answered for 54 s, through more than 20 elections.

**Cause.** A split leaves each half the totals of both, and `ServiceQueue` counted its rows again inside the leader's constructor.

**Fix.** It counts one page there and the rest in a background task. Calls that come and go change the count only behind that walk. Meanwhile no queue
claims to be empty, and the partial counts are saved as those of a shard twice the size, so that no later leader, of this release or the last, takes
them for exact. Scans of tables that start with a hash are clipped to the shard's range, and `DueQueue` passes the other half's timers a page at a
time.

**Cost.** Until the count ends, the gauge of unsettled calls is too low, and admission underrates the backlog.

**Test.** `ServiceQueueTest`, and `BoundedWorkTest.theUpperHalfOfASplitReadsFewOfTheLowerHalfsRowsAtOnce`.
