# A saga's watch passed over values without `skipped`

**Found by** an independent tester. A saga stalled and recovered between two polls, and the second said that nothing had been missed.

**Cause.** One more entry in the journal was taken to mean one change. That holds for an object, but a saga's status also changes with no entry: a stall, a round's start, a child's report.

**Fix.** A leader says that nothing was skipped only if it held the watch meanwhile, and so read each change. A saga that has changed between two watches gives `skipped`.

**Rejected.** A count of changes in the saga would be exact, but adds a field to every saga's records, and work to each step of a checkout, for a flag that says only "may".

**Cost.** `skipped` is true more often for fast sagas.

**Left.** A status that changes and changes back with no entry, while nobody watches, has its old version and no `skipped`.

**Test.** `SagaRowsTest.aWatcherThatWasAwayWhileItsSagaStalledIsTold`.
