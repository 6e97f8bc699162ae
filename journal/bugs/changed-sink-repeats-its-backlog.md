# A changed sink applied its backlog again

**Found by** an independent tester. A sink that was behind got another object by the manual's three steps, and 20,000 records were applied up to 26,099 times.

**Cause.** A stop commits the oldest unsettled record, though other lanes have applied later ones. The leave was granted without knowing that.

**Fix.** Shards note the furthest record that they apply, and a change is granted only once [all before it is settled](../sink-marks.md#at-a-change-of-settings). The manual now pauses the sink first, which lets it finish what it holds.

**Cost.** One row for each partition in each batch that applies a record. A change reads two or three lists from every shard.

**Tests.** `PipelineTest.aChangeWaitsUntilNothingIsAppliedPastAnUnsettledRecord`, for calls and for starts, and `aChangePassesOverNoRecordOfATopicThatWasMadeAgain`, and the check of this name.
