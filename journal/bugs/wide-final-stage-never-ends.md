# A final stage of over 4 MiB never ended

It was a known issue, which an independent tester (a model) showed on real processes with 4,200 messages of 1 KB.

**Cause.** All of a stage's pages were stored in one turn, so the stage had to fit in a batch. The saga had decided by then, and could only stall. Its reason named limits that did not apply.

**Fix.** `WideStages` keeps the planned pages in the leader's memory, and stores about 2 MiB in each turn. None begins until all are stored. A new leader deletes what it finds, and plans afresh.
We refused to run the plan again for each part, since it need not give the same work twice. A page now ends at 1 MiB too. Until the cluster has format 5 such a stage still waits, as 0.4.0 would leave the pages behind.

**Test.** `WideFinalStagesTest`.
