# A saga's row lacked `awaiting` and `results`

**Found by** an independent tester, in a scan and in an index by `awaiting`.

**Cause.** `SagaViews` added published results in a read, outside the function that rows share with it.

**Fix.** That function adds them. The list of running sagas still leaves them out, on purpose: its scope, `inspect`, gives no right to an application's values.

**Cost.** Listing a saga whose plan publishes results works them out, as its first read does.

**Test.** `SagaRowsTest.aRowShowsWhatItsSagaAwaitsAndPublishes`, which compares whole rows with a read.
