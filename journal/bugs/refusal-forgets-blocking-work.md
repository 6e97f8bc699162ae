# A refusal forgot the blocking work of an earlier attempt

**Found by** an independent tester, on real nodes. A step spent a voucher unless a look-up showed it spent, and then charged a card, which was declined. The first refusal was rejected. The second attempt skipped the voucher, and the saga was `compensated` with it spent.

**Cause.** A saved request that an attempt leaves out is in doubt, but blocking work left only one bit, which refusals ignored.

**Fix.** The call keeps the most pieces of blocking work that any attempt began and did not declare harmless. Each piece that a later attempt falls short by is in doubt, for a refusal and for a successor's.

**Rejected.** Going by the bit. A look-up in a database is blocking work too, so it would hide the skipped piece. And a token that only the first attempt fetches would stall a plain decline.

**What failed.** Code off the loop could have a piece counted before it called `harmless`, so 1 decline in 150 stalled: `harmless-work-bars-refusal`. The count is now put right as the attempt ends.

**Not covered.** Pieces have no names, so an attempt that does other work in place of the skipped piece goes unseen. Only eight are counted. A call that format 4 saved has no count.

**Cost.** Each of those eight waits for a commit, where only the first did. The count shares the bit's byte, in format 5.

**Test.** `CallOutcomesTest.blockingWorkThatALookUpHasSkipped*`.
