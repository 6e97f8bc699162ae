# A new key after a 500 charged twice

**Found by** an independent tester, on real nodes. The service declared no `KeyPolicy`, and completed a charge after it had answered 500.

**Cause.** A service that had declared nothing was taken to have no late effects.

**Fix.** A call in doubt gets a new key only if its service declares `withoutLateEffects()`.

That alone would have spread another fault to every service: a refund that Stripe had refused for good stayed in doubt, and could get no new key. So an undo or a final step whose refusal
speaks for every attempt is now taken out of doubt. Its key keeps its date, and it still stops before that is forgotten.

**Rejected.** Making late effects the default, which also bars `--repeat`. That keeps the key, and is the way out of a long outage.

**Cost.** A service that replays a failure for ever needs the declaration, or a reader that throws `Refusal.keyChecked`.

**Test.** `ResolvingTest.aCallInDoubtGetsNoNewKey*` and `CallOutcomesTest.onlyAnUndoThatWasRefused*`.
