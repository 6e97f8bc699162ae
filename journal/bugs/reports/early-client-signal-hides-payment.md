**Harm** Lost money. The provider gets 200 for a payment that the saga never uses. The `orElse` never runs, and nothing is listed.

**Promise** W3. webhooks.md: "A signal with an `orElse` is taken only while the saga waits for it. Before that it gets 429".

**Trigger** Plain use. The shop's own server sends the same signal first, as from the page to which the customer returns after paying. webhooks.md allows that. The saga is then undone before it comes to that wait.

**Seen** By an independent tester, in 3 runs of 3. The control passes.

**Cause** `Interventions.java:266` answers a repeat with success before the check of `mayBeEarly` at line 76. It does not ask whether the earlier signal was used, or only kept.

**Siblings** Read, not run. A webhook that comes after the undoing gets 200 too. So does one whose wait was skipped, and one that follows a handler's early signal.
