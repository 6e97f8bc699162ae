# One page of the feed cost its leader the shard

**Found** by seed 460078946, in which a read of the feed never got an answer.

**Cause.** A page was bounded in entries and bytes, but not in time. It ran the application's code for 952 entries, and held its loop for 1.9 s. The leader was deposed, and each repeat did the same to the next. Scans had no limit on time either.

**Fix.** A page of the feed or of a scan ends after 50 ms. Its slowest item does not count, so a pause or a cold JVM does not cut a small page short. A scan that stops at another type's row gives a cursor between two hashes, so that it shows no key.

**Rejected.** Ending the page with its slice of the loop's time, which is about 0.25 ms. An export would have needed far more round trips.

**Wrong guess.** We had blamed cold reads, which cost a simulated loop nothing.

**Still so.** A cursor of the feed names a batch, so a page holds at least one whole batch. A scan can't stop among other types' rows of one hash, of which it reads 1,024 at most.

**Tests.** Three in `BoundedWorkTest`.
