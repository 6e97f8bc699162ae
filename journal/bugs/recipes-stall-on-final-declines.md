# The recipes stalled on final declines, and took a pending refund for done

**Found by** an independent tester, who ran the manual's code against a mock. Adyen's `Error`, and PayPal's `PAYER_ACTION_REQUIRED` and 404, each left a saga `compensating` with its stock held.

**Cause.** Each recipe named two declines. PayPal's description lists about seventy issues for a 422.

**Fix.** The recipes name what is still in progress, and take any other 400, 403, 404 or 422 that the provider lists for a plain refusal. That is safe, since a plain refusal settles nothing once a call is in doubt.

Stripe's undo also accepted a `pending` refund, which may yet fail. A repeat only replays that answer, so the undo now looks the refund up until it has succeeded.

**Not covered.** Adyen tells a reversal's end only by webhook, which took [a fix of its own](adyen-reversal-counts-as-undone.md).

**Cost.** A saga stays `compensating` while Stripe's refund is pending.

**Test.** The orders `ERROR`, `GONE` and `PENDINGUNDONE` in `Recipes`.
