# A webhook delivered null in a required field, and refused what it had delivered

**Found by** an independent tester, on real nodes, before any release had it. An event with no payment's id completed a sale, where 0.4.0 gave 400. And a message that held a map's `keySet()`, or an `Instant` as an `Object`, got 500: `webhook-refuses-what-it-delivered`.

**Cause.** [Sending the message as a stored value](webhook-skips-migration-in-upgrade.md) also put it under the rules for stored values. Those allow any null, and refuse what would come back as another class. We had not noticed that a client's rules differ in both directions.

**Fix.** A delivery is checked as a client's request, and what its JSON reads as is stored. Only if that masks or rounds a part is the value stored as it is.
An unfit fallback now fails its event only if it is needed, like one that can't be sent for any other reason.

**What failed.** At first the value itself was preferred. A fraction in a map then reached the handler as a `Double`, where a client's is a `BigDecimal`: `webhook-changes-free-form-values`.

**Cost.** Each delivery is also written and read as JSON, off the event loop.

**Test.** `WebhookRepeatsTest.aMessageThatLacks*` and `aMessageArrivesAs*`.
