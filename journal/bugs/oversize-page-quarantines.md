# A page far over its limit quarantined the object

An independent tester (a model) found it on real processes. A page of 1,000 values of 200 KB should only have failed its turn.

**Cause.** All 1,000 values were copied out of the store before the 16 MiB limit was checked, and the copies were charged to the handler.

**Fix.** The page is read in steps of 4 MiB, and stops at the limit.

**Cost.** None.

**Test.** `BufferedTurnTest.aPageFarOverItsLimitFailsWithoutReadingMuchMore`.
