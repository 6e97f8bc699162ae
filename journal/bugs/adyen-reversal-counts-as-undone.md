# Adyen's recipe took an accepted reversal for done

**Found by** a review of the promises. The saga was `compensated` at Adyen's 201, though the reversal could yet fail and leave the card charged.

**Cause.** Adyen tells the end only by webhook, and an undo can't wait for a signal. The mock hid it, by returning the money at once.

**Fix.** The webhook stores the end in an object. The undo hands over to an action that reads that object through the cluster's HTTP API, until the reversal has succeeded. A failed one is listed for an operator.
A map in the service would be on one node only. Having the webhook resolve the call would need an operator's token.

**Not covered.** A bank can send back a refund days after it succeeded, with no last date to wait for.

**Cost.** The recipe needs a webhook and a token, and leaves one small object for each reversal.

**Test.** `Recipes.endReversal` and `aFailedReversalWaitsForAnOperator`, against a mock.
