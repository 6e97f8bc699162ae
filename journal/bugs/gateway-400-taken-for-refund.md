# Tidewell took any 400 for a refund

**Found by** an independent tester, on real nodes. A gateway answered 400 for five seconds, and a checkout ended `compensated` with its card charged.

**Cause.** `Payments.Charge.undo` took the status alone for "already refunded", which even the simulated provider also gives for bad requests.

**Fix.** The provider sends the code `already_refunded`, and only that settles a refund. The other examples and the manual's snippets take no error for success.

**Cost.** None.

**Test.** `TidewellTest.aFailingRefund*`. It had asserted the bug, with a bare 400, and failed once it asked for the code.
