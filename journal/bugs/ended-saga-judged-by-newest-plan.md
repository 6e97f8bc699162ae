# An ended saga was judged by the newest plan

**Found** by an independent tester, by reading. After a deploy, a true repeat in other JSON got 400 if the newest plan took another input, and a late signal got 404 in place of 409 if that plan had dropped it.

**Cause.** An ended saga's row did not keep its plan's version.

**Fix.** From format 3 it does, in a trailing field. Its own plan judges a repeat. The newest judges one that the own plan can't read, since a client that has moved on may have added a field:
the own plan alone would have turned that repeat's 200 into a 400. If the own plan has been retired, any late signal gets 409, which is true whatever its name.

**Cost.** One byte for each ended saga, and about ten for one that a handler started. A saga that ended before format 3 is still judged by the newest plan.

**Test.** `LateRepeatsTest.thoughANewerPlanTakesAnotherInput`, `thoughItIsWrittenForANewerPlanThatHasAddedAField` and `aLateSignalConflictsThoughTheNewestPlanHasDroppedIt`.
