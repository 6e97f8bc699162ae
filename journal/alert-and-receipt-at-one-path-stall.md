# An action that posts either an alert or a receipt to one address stalls

**Found** by an independent tester, on 4ec47153. **Still open.** The action charges, posts an alert if that fails, and otherwise posts a receipt to the same path. If the alert gets a 503 too, the next attempt
leaves it out, and its receipt is refused until the call is resolved. Six of 121 such orders stalled under faults. 0.2.0 completes them.

**Cause.** It is the [rule for retries](requests-matched-by-resemblance.md) at work: a request in doubt is left out, and a new key has its method and path. That is also the record of a random key.
