# A log that had lost its end was accepted

**Found by** an independent tester, who cut the newest segment of a stopped one-node cluster. It started, logged nothing, and had half of 200 deposits.

**Cause.** Recovery knew damage only by a sound frame after it, and a cut leaves none.

**Fix.** Two witnesses. A new segment is always made as long as its capacity, and its header says so, so a shorter file has been cut. And when the log goes quiet or closes, it notes its end in `log/end`,
which also catches an end that was zeroed and newest segments that were deleted. Both are invisible to 0.2.0, which reads neither, so they do not wait for format 3. Old segments can't be judged by their length,
since one that the writer was waiting for was never filled.

What remains: zeros over the last writes of a node that crashed under load, before it could go quiet, still look like writes that were never made.

**Cost.** One more block written and synced when the log has been quiet for half a second.

**Test.** `NodeStorageTest.aLogThatHasLostItsEndIsDamaged`.
