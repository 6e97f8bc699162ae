# A rewind across a change applies the old converter's last dead letters

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** A dead letter is applied, so a record that was sent again takes effect twice.

**Promise.** `docs/kafka.md`: a dead letter is one "which no replay applies", and "No record from before the change is applied again, even if you rewind the sink." The manual of 0.6.0 forbade that rewind.

**Trigger.** A partition's last records before a change are dead letters that Skald never saw. That is the usual case when producers change their form, and the converter is changed to suit. The sink is later rewound.

**Seen.** In 2 of 2 runs the wallet went from "ab" to "abb". With a sound record after the dead letter, it stayed as it was.

**Cause,** read. `SettingsChange.raiseFloors` puts the floor just past the furthest record that a shard stored, and not at the settled mark.

**Siblings,** read. The same holds for last records that had no key, that a transform dropped, or that the operator skipped. See also [rewind-passes-low-floor](rewind-passes-low-floor.md).

**Test.** `checks/finds/changed-sink-applies-dead-letter`.

**Fix.** The floor is now the settled mark, which has the time at which it was made. [The marks' entry](../sink-marks.md) has the reasons, and what remains.

**Cost.** None for a record. A rewind across a change also passes over records that the sink never read, as when it began at a topic's end.

**Test of the fix.** `PipelineTest.aChangePassesOverSettledRecordsThatNoShardHasMarked`.
