# The Adyen recipe ignored a failed capture

**Found by** an independent tester, with a mock. A sale was completed, its money never came, and nothing showed it.

**Cause.** The webhook had no case for `CAPTURE_FAILED`.

**Fix.** That, an unsuccessful `CAPTURE` and `EXPIRE` each leave a `failed-capture` object until it is settled. The manual now says that Adyen retries technical failures itself. Disputes are still ignored, since they are no failure of the step.

**Test.** `Recipes.aCaptureThatFailsIsKeptUntilItIsSettled`.
