# A finding from before a hand-over was recorded after it

**Found by** an independent tester, on real nodes. Between an operator's two commands, a charge was applied and handed over to a successor that could not connect. `--not-applied --after-attempt` was recorded, and
the saga ended `compensated` with the card charged.

**Cause.** The attempt's number was compared only for a call in doubt, and a hand-over clears the doubt.

**Fix.** It is also compared if [an earlier action's effect may stand](refused-successor-leaves-card-charged.md).

**Cost.** Resolving such a call takes two commands.

**Test.** `CallOutcomesTest.aFindingFromBeforeAHandOverIsNotRecorded`.
