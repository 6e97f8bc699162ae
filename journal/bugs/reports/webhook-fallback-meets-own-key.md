**Harm** Missing effect. A webhook's fallback never runs, so a payment is never booked. The provider gets 409 at every try, until it gives up.

**Promise** W3. webhooks.md: `first.orElse(second)` makes "`second`, if `first` is turned down for good: its handler refuses".

**Trigger** Plain use. Both calls go to one object through one handler, with different messages and the event's own id.

**Seen** By an independent tester, in 3 runs of 3. The control passes.

**Cause** `Translator.java:128` makes the key of the route, the handler and the event's id. The refusal is stored under it, so the fallback is taken for another call under a used key.

**Siblings** A key without the handler's name would do this to every fallback to the same object. The key needs the call's place in its chain.
