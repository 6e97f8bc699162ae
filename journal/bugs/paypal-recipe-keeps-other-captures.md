# The PayPal recipe read only an order's first capture

**Found by** an independent tester, who ran the manual's code against a mock. With two purchase units, a saga was `compensated` with one still paid, or `completed` with one declined.

**Cause.** The recipe and its mock were both written for one unit. PayPal's OpenAPI description has a capture for each, and 207 for mixed outcomes.

**Fix.** The recipe reads every capture, and its undo refunds each under a key of its own. If only some succeed, it hands over to an action that refunds those and then refuses.
The result is still a string, and the first refund keeps the call's key, so sagas that the old recipe began go on under the new one.

**Cost.** The recipe is twice as long.

**Test.** `Recipes.sellTwoUnits`, through `ManualTest`.
