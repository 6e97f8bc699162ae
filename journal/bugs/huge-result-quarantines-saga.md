# A saga with a huge result was quarantined

**Found by** an independent tester. With a `memory` of 768 MiB, a saga that had decided and whose result had 18 MB or more stalled for good. It should have completed without that result.

**Cause.** The whole result was decoded, and encoded twice, before its size was checked. That passed the limit on what one turn may allocate.

**Fix.** Its form for clients is written first, and the writer stops at 2 MiB. A step's results are decoded only as it comes to them.

**Not covered.** A plan's own function that reads more than a turn may allocate, or a result whose bulk is in hidden fields.

**Cost.** None measured.

**Tests.** `WideFinalStagesTest.aResultThatIsFarTooLargeIsNotReadWhole`, and the check `huge-result-quarantines-saga`.
