# A rewind across a change repeats what 0.6.0 applied

**Found by** an independent tester, on real nodes with a real broker and worker.

**Harm.** Records take effect twice, once under each set of settings.

**Promise.** `docs/kafka.md`: "No record from before the change is applied again, even if you rewind the sink." The manual of 0.6.0 forbade that rewind.

**Trigger.** A partition has had no record between the move to format 7 and a change of the sink's settings. The sink is later rewound.

**Seen.** In 2 of 2 runs the wallet had "ab", and the account "cab" of "c". With one record between the upgrade and the change, the account had "c".

**Cause,** read. `SettingsChange.raiseFloors` takes the floors from the marks of what was applied, which shards keep only from format 7. It has the partition's settled mark in hand, but gives it no floor.

**Siblings.** [Dead letters above the floor](changed-sink-applies-dead-letter.md). By reading, a backlog that a sink left before format 7 is not noticed at a change either.

**Test.** `checks/finds/rewind-passes-low-floor`.

**Fix.** The floor is now the settled mark, which has the time at which it was made. [The marks' entry](../sink-marks.md) has the reasons, and what remains.

**Cost.** None for a record. A rewind across a change also passes over records that the sink never read, as when it began at a topic's end.

**Test of the fix.** `PipelineTest.aChangePassesOverSettledRecordsThatNoShardHasMarked`.
