# A restart could reuse a log file that erasure had closed

**Found** when `ErasureTest.checkpointedEntriesLeaveTheLogAfterTwoPassesThoughAPeerWantsThem` failed once on crowded cores: a segment still held deleted data after the second pass.

**Cause, by reading.** A pass has the files that are kept for reuse deleted in the background. If the node stopped first, the next process took them for clean, and used them as new segments with their old frames
still beyond the end. Those segments had numbers that the next pass did not erase. We did not see that one failure again, so this is its likeliest cause and not a proven one.

**Fix.** A process deletes every such file before it prepares its first segment.

**Cost.** The first segments after a start are new files.

**Test.** `ErasureTest.aFileThatAnEarlierProcessKeptForReuseIsNotUsedAgain`.
