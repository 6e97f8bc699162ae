# A payment that had been used and refunded was listed

**Found by** two independent testers, on real nodes, before any release had it. The other check is `refunded-payment-is-listed`.

**Cause.** A signal counted as used once every branch of the next stage was applied. Each try of a step is a branch, and one that a fallback has replaced is never applied.

**Fix.** A step with several tries is applied if any of them is.

**Cost.** None. An entry that is already listed must be dismissed.

**Test.** `UnusedSignalsTest.aStepThatIsAppliedByItsFallback*`.
