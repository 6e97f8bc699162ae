# A step's second rule for rounds was never asked

**Found** by an independent tester. With one `retryRefusalsIf` for each of two reasons, a refusal that met only the second went straight to the spare card.

**Cause.** A round was considered only if it directly followed the refused try. That was meant to drop the rounds of a fallback that is left out.

**Fix.** A round is considered if it has the refused try's name. Tries still only go forward, in the order written. It costs nothing.

**Test.** `PlanTimeTest.aRoundThatIsLeftOutTakesNoOtherRuleWithIt`.
