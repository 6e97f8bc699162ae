# A plain decline stalled after a failed login

**Found by** an independent tester, and [kept as an assumption](../assumptions-about-calls.md#a-plain-decline-after-doubt).

**How it showed.** `fetch(login).thenCompose(http)` failed to log in, and at its next attempt the card was declined with a plain `Refusal`. The call waited for an operator, though only one request had ever left.

**Cause.** An action that has not asked for its effect may have a client of its own, so that attempt leaves doubt.

**Fix.** The doubt stays, so such a call is never dropped. But the manual already forbids an effect beside a client of one's own. So once the same code does ask for its effect, those attempts are known to have had none, and that effect's refusal settles the call.
Only the leader that saw each of them end at a failed look-up believes this. It remembers 16,384 such calls, and stores nothing.

**Why not store it.** The earlier build may have used its own client, and a restore or `--repeat` also leaves doubt with no saved request. [Trusting an attempt that has not asked lost an undo](../one-effect.md#an-actions-own-client).

**Cost.** One look-up in an empty map for each attempt of an action that is no `HttpAction`.

**Tests.** `CallOutcomesTest.aPlainDeclineIsBelievedAfterFailedLogins`, and the three after it.
