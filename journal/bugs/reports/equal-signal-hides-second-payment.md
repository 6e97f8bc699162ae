**Harm:** an acknowledged payment is lost. The provider gets 200 `delivered`, but the event has no effect, its `orElse` never runs, and nothing is listed.

**Promise:** webhooks.md: "A provider gets 200 only if the event's effect is durable". The `eventId` "names the event for all its signals and fallbacks". `orElse` runs if the saga "has been undone" or "has gone on", and a saga that is undone with no step applied "sends the fallback's call".

**Trigger:** plain use, with no fault. A customer pays one invoice twice. The two events have different ids, but their signals are equal, as with `new Paid(amount)` or `new Paid()`. The manual's recipe happens to put the payment's id in the signal, and it mentions a saga that "has it with another value", but it never says that the values must differ.

**Seen** by an independent tester: 100 of 200 is left, whether the second payment comes after the saga completed, after it was undone, or before it is undone; in 2 runs of 2. With a second payment of 101, all 201 are there. Release 0.4.0 loses it too.

**Cause** (read): `Interventions.signal` takes any equal value for a repeat, though the request has an `Offer` with no verdict in `EventLedger`, and so is another event. The ledger then records it as taken, for ever. In a running saga, `UnusedSignals.acknowledge` also overwrites the first event's kept fallback with the second's, so if two people paid, the first loses the refund.
