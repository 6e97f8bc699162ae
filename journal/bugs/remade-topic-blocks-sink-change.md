# A sink whose topic was made again could not be changed

**Found by** reading, when the guard on changes was built. An independent tester added that a deleted topic with a backlog blocked every change for good.

**Cause.** A shard keeps the furthest offset that it has applied, and the old topic's stayed. The sink seemed to have applied records beyond those that it had settled.

**Fix.** A mark beyond the partition's end is from another topic. The sink then looks for unsettled records that are no later than the mark's time, since only those can have been applied.
The new floor is the settled offset. Merging it with the old topic's floor, as before, would have passed over new records.

We did not let a shard lower its mark for a later record with a lower offset. Lanes overtake each other and producers' clocks differ, so that happens within one topic too.

**Cost.** None, unless the change would have been refused.

**Test.** `PipelineTest.aSinkWhoseTopicWasMadeAgainCanBeChangedBeforeItPassesTheOldOffsets`.
