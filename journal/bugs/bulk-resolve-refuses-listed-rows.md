# `bulk resolve` refused the rows of `stalled --json`

**Found by** an independent tester. We had added `otherKeys` to those rows, but not to the fields that the file may have. It is there now.

**Test.** `OpsTest.bulkResolveSendsNothingUnlessEveryLineIsRight`.
