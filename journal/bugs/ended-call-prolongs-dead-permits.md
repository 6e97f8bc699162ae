# A call that had ended kept a dead node's permits withheld

**Found by** an independent tester, in [our fix of limits in flight](paused-node-passes-limit.md). After one call with a time-out of 30 minutes, a node's death stopped the service's calls for that long, and 10 of 10 sagas were undone.

**Cause.** A node reported the longest time-out that it had ever used.

**Fix.** It reports the longest of its open attempts.

**Test.** `AbsentCallersTest.butNotThatOfAnActionWhichHasEnded`.
