# A webhook's event with no id counted twice

**Found by** an independent tester, and long [kept as an assumption](../unavoidable-limits.md#a-webhooks-event-with-no-id).

**How it showed.** A signal with no `eventId` completed one sale. A deploy changed the route's function, and the provider's repeat completed a second.

**Cause.** Such an event went round the ledger. So did one whose only id, in a fallback, was empty or too long.

**Fix.** An event that would deliver anything, and has no usable id, gets 500, and the log gives the mend. Nothing is acknowledged, so the provider repeats it, and a build that names it then delivers it once.
The path round the ledger is deleted. Sagas still take such a signal from a node of 0.6.0 during a roll.

| other design | why not |
| --- | --- |
| A hash of the signed body | Two payments can have the same bytes, and the second would be dropped in silence. A provider may also change a field in each copy. |
| Take `webhook-id`, or Stripe's `evt_` id | It serves two verifiers only. Stripe can report one payment in two events, and an application that later gave its own ids would count the repeats of that time again. |
| Remove the short `Delivery.signal`, so that the compiler refuses | It is the manual's own form before an `orElse`, which is sound. |

**Cost.** A program that gives no ids must add them, and can do so on 0.6.0. A repeat of an event that was delivered with no id is still unknown to the ledger: the same saga lists it, and another would take it.

`skald upgrade` can't warn of it, as an independent tester noticed. A route's function is opaque until it is given an event, and the short `Delivery.signal` is sound before an `orElse`. So it is a step in the changelog.

**Test.** `WebhookRepeatsTest.anEventWithNoIdIsTurnedDownUntilABuildGivesItOne`.
