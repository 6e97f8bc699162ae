# The Java client held back the repeat that it was waiting for

**Found by** an independent tester, on a real node. [Holding calls back](java-client-passes-failed-call.md) had made it. No release had it.

**Cause.** Each held call counted as a new failure, so the hold lasted until the last of their futures had failed. It caught the first call's repeat, and let the others pass.

**Fix.** A call that is already behind a failed one does not prolong the hold.

**Cost.** None.

**Test.** `CallsTest.callsThatAreRepeatedAsTheyFailKeepTheirOrder`.
