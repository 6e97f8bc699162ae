# The feed from a past time missed a saga that had ended after it

**Found** by seed 7700001626 at 1b0c6bab, in which a suspended machine's clock was 3.8 s slow.

**Cause.** While two clocks disagree, a journal entry is dated by the earlier, and a saga's `endedAt` by the later. The feed of outcomes showed `endedAt`, but chose its first entry by the journal's date.

**Fix.** It chooses by the time that it shows. The search for the first batch needed no change, since it goes by blocks' expiry, which also counts from the later clock.

**Still so.** If a fast clock has put an `endedAt` over a second ahead, a reader from a time in between may not get that saga. It had truly ended before that time.

**Test.** `FeedFromTimeTest.aSlowClockHidesNoSagaThatEndedFromThenOn`.
