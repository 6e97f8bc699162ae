# A value with one instance in two places passed for another value

**Found by** an independent tester, by reading. With cached instances of an ordinary class, `(EUR, EUR)` compared equal to `(EUR, USD)`, so another body could be taken for a repeat.

**Cause.** To end cycles, `RoundTrip` skipped any instance that it had met before, whatever it was now compared with.

**Fix.** It skips only a pair that it has met before.

**Cost.** A shared instance is compared once for each place, as it is written once for each.

**Test.** `SharedInstancesTest`, which failed before.
