# One quarantined saga shut all the indexes of its type

**Found** by an independent tester, by reading. They gave 409 until an operator retried it. No release had this bug.

**Cause.** A saga's terms were worked out like the rest of its code, which a quarantine stops.

**Fix.** As for an object, a quarantine stops that reading only once the reading itself has hung.

**Test.** `IndexTest.aSagaThatItsPlanHasGotQuarantinedHoldsUpNoIndex`.
