# The log's property tests failed about once in ten runs of CI

**Found** when `LogRecoveryTest.damageLeavesAPrefix`, whose seeds are random, missed one entry. A sweep showed about one failure in 20,000 cases, and the same on 0.2.0. CI runs 2,000.

**Wrong guesses.** We suspected the newest change, which deletes old log files at a start, and then the relocation of entries. Two of the three failing seeds failed without the first, and 0.2.0 has neither.

**Cause.** The test's model, and not the log. A replica releases entries, clears its log, and crashes before the clear is durable, so the entries come back. The log rightly still holds them to be released, and may trim them or leave them
unverified. The model allowed for that at the first restart, and then forgot it.

**Fix.** When a clear is lost, the model's release goes back to what it was before that clear. Our first form took the most ever released, which an independent reviewer showed to be too loose after two clears. Nothing else in the test changed, and its seeds are still random. A sweep of 200,000 cases then had no failure.
