# An outage revived a wait that had run out

**Found** by an independent tester. A leader's clock was set back by 0.19 s just before all nodes died. An answered saga with a wait of 4 s then took an approval that was 8 s late.

**Cause.** While the time stood, answered batches shared their date with the unanswered last one, whose dates count from the next election.

**Fix.** [A date that an earlier batch gave stays trusted](../what-a-shards-time-guarantees.md#one-date-in-two-batches), and a standing time moves on at each batch. It costs a comparison.

**Test.** `ClockStepsTest.anOutageLengthensNoAnsweredWaitWhileTheTimeStands` failed with a step of 190 ms.
