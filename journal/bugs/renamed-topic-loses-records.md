# A sink that renamed its topic lost records

**Found by** an independent tester. With `RegexRouter`, Skald down and four rebalances, the sink committed all of 30,000 records and applied 13,500.

**Cause.** A full task threw `RetriableException`, so Connect kept the batch. On a revocation, `WorkerSinkTask` removes a kept batch's records by their *transformed* topic, which matched nothing. The batch then came ahead of the records that were read again, and `Backlog` committed its first entry's offset.

**Fix.** The task takes every record, and pauses its partitions while it is full, so Connect never keeps a batch. It pauses or resumes on every `put`, because Connect remembers pauses across rebalances, and a flag of our own could go out of step. `Backlog` commits the lowest unsettled offset, whatever the order.

**Cost.** A commit looks at every buffered record.

**Tests.** `SkaldSinkTaskTest`, and `PipelineTest.theLowestUnsettledOffsetIsCommittedInWhateverOrderRecordsCome`.
