# A kept fallback refunded a payment that an undo had refunded

**Found** by an independent tester, in [an unreleased fix](paid-sale-undone-without-refund.md). 10 of 10 wallets had 200 for a payment of 100, when a child waited and its parent's step refunded. A refunding step before or beside the wait did the same.

**Cause.** The saga sent the fallback if none of its own steps after the wait was applied. That guessed from the plan's shape which undo refunds.

**Fix.** Any undo may refund, and so may a parent, a child or a callback. The fallback is sent only if there is none of them. A signal counts as used only once [the whole stage](payment-lost-in-half-applied-step.md) after its wait is applied, which is where the manual has always asked for the refunding step. Every other case is listed for an operator.

Listing used signals too was rejected: each ordinary cancel of a paid sale would need an operator, who might refund it again.

**Cost.** More signals are listed, some of which an undo has refunded in full. A child whose last step is the wait lists its signal whenever its tree is undone.

**Test.** `UnusedSignalsTest.aChildSendsNoFallbackSinceItsParentMayRefund` and `noFallbackFollowsTheUndoOfAStepBeforeTheWait`.
