# `skald upgrade` took a newly added node for the one with the oldest build

**Found by** an independent tester, by reading. The check for migrations that a node on 0.2.0 would misread asked the last node for its build. After `add-node` in a half-done roll that node has the new one, so the check passed.

**Fix.** The oldest build is the one that was installed first, which the number of its folder under `lib` tells. A backup already found the newest in that way, and now shares the code.

**Test.** `ClusterFileTest.aNodeThatWasAddedInTheMiddleOfAnUpgradeIsNotTakenForTheOldest`, which checks only the order. Such a roll was not run.
