# One quarantined saga shut all the indexes of its type

**Found** as a lead from earlier testing. They gave 409 until an operator retried it.

**Cause.** A saga's terms were worked out like the rest of its code, which a quarantine stops.

**Fix.** As for an object, a quarantine stops that reading only once the reading itself has hung. It runs under a name of its own, `TYPE/input`. Our first fix shared the plan's, and so helped only after a plan had run out of memory.

**Cost.** A constructor that hangs may cost one more thread for each saga.

**Test.** `IndexTest.aSagaThatItsPlanHasGotQuarantinedHoldsUpNoIndex`.
