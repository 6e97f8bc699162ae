# `upgrade` let a step gain a result that a decided saga lacked

**Found by** an independent tester. The saga's plan got null for it, and stalled past its point of no return.

**Cause.** Only its object's key named the handler of a step with no result, and the decision frees that key.

**Fix.** A saga whose plan has final steps keeps each step's name. Once decided, it needs that handler to give no result, or to be gone. Plans with no final steps, such as the checkout, store no more than before.

We first thought of naming only the object's type, which needs nothing stored. But sagas that use the type's other handlers would then keep an upgrade from ever draining.

**Left.** Steps that 0.4.0 sent have no name stored.

**Test.** `UpgradeCheckTest.aStepGainsNoResultWhileADecidedSagaLacksIt`.
