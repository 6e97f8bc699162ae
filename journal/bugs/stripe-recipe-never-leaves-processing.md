# The Stripe recipes polled an answer that can't change

**Found by** an independent tester, with a mock that answers `processing` and replays that under the key. The card was charged, and the saga never ended.

**Cause.** Both recipes repeated the charge to learn its status.

**Fix.** They hand over to `AwaitPayment`, a read that looks the payment up. It gives the id at `succeeded`, refuses at `requires_payment_method`, `requires_action` and `canceled`, and otherwise goes on polling, listed.

**Cost.** The HTTP recipe's charge is no longer an `HttpAction`, so a split can't pass its answer on, and repeats it under its key.

**Tests.** The `PROCESSING` orders of `Recipes`, and `RealLibrariesTest.aPaymentThatIsProcessingIsLookedUp`. Both use mocks.
