# `bulk retry` reported calls that it had not sent as done

**Found by** an independent tester, on real nodes. It printed "Done: 5 of 5." for calls whose keys had expired.

**Cause.** `BulkCommand` took any 200 for done, and never read `notSent`.

**Fix.** Such an owner is listed as failed, with the reason. A retry of a call that is held since a restore, which also sent nothing, now says so too.

**Cost.** None.

**Test.** `OpsTest.bulkRetryReports*`.
