# A step ran the rounds that it had skipped

**Found by** an independent tester, with two `retryRefusalsIf` rules and a bank that kept giving the second one's reason. The card was tried under five keys, where the plan allows two.

**Cause.** A step rested for the round whose condition held, but then ran the round after the last, whatever its condition. The mend of `second-retry-rule-is-skipped` had made those differ.

**Fix.** Format 7 stores the chosen round with the rest. A rest from format 6 has none, so its stored refusal is judged again when it ends. Judging again in every case needs no encoding, but a condition that reads a clock could then change its mind.

**Cost.** One byte for each resting step.

**Test.** `PlanTimeTest.theRoundThatFollowsARestIsTheOneThatWasChosen`. The simulation's bill now has a round that is skipped.
