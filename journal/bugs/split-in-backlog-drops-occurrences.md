# A new leader took a backlog of schedules for an outage

**Found by** an independent tester. A split 6 s into a burst of reminders left a ticker with 32 firings for 39 occurrences, though the shard's longest gap was 0.8 s.

**Cause.** Whatever was over 2 s late when a leader began counted as missed in an outage, and all its occurrences until then fired as one. Nothing asked whether the shard had been down.

**Fix.** An outage is now a span: from the time of the shard's last batch until the new leader began. Only the part of it after a schedule fell due counts, and only if that is over 2 s. So a quiet shard's
long gap between batches merges nothing, and occurrences that waited before an outage fire one by one. The last 16 spans are stored in a row, which both halves of a split keep, since the leader may change again during the catch-up.

**Cost.** One small row when a leader begins. In format 2 nothing is stored: a real outage still merges the backlog before it, as in 0.2.0, and a second leader fires singly what the first had not reached.

**Tests.** `SchedulesTest.aChangeOfLeaderDuringABacklogLosesNoOccurrence` and `anOutageDuringABacklogMergesOnlyItsOwnOccurrencesThoughTheLeaderChangesAgain`.
