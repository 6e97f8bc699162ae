# With a slow clock and a node down, a call was repeated before its `Retry-After`

**Found by** an independent tester: a service that asked for 30 s was called again after 10.6 s.

**Cause.** Every retry's delay was counted from at most a second after the time that had passed, so that a fast clock could not put it off. With two live replicas that time is the slow clock's, and it leaps when the third returns.

**Fix.** A wait that the service or the action asked for counts from a time that is never behind. Skald's own back-off counts as before, since it does no harm by ending early, and would otherwise last as long as the clock's error each time.

**Cost.** While [nothing shows which of two clocks is wrong](now-follows-a-fast-clock.md), a fast one lengthened such a wait by its error. That [could stall the call for good](fast-clock-stretches-retry-after.md), and is mended.

**Test.** `UnknownChargeTest.aSlowClockDoesNotShortenTheWaitThatAServiceAskedFor`.
