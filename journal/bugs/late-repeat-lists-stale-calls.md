# An entry for a late cancel or signal said that the wrong calls stood

**Found by** an independent tester, on real nodes. No release has it.

**How it showed.** `reconcile-repeat` said that a refunded charge stood, and that a completed sale's payout did not. An operator who followed it would have spoilt a right ledger.

**Cause.** The entry kept the calls as they were while the saga was still being undone, or finishing.

**Fix.** A running saga's list of its calls has keys, but no `stands`. Its end writes the entry again.

**Cost.** One more read at each saga's end, on a shard that has been restored.

**Test.** `RestoredCoursesTest.anEntrySaysWhichCallsStandOnlyOnceItsSagaHasEnded`.
