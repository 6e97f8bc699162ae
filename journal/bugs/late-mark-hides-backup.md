# A late upload could hide a bucket's only backup

**Found by** an independent tester, by reading.

**Cause.** An upload of `pending/NAME` that times out is repeated. If the first copy reached the store after the mark's deletion, the list stayed pending for good, though it had already displaced the older ones.

**Fix.** A backup that has passed its last fence writes `whole/NAME`, which overrules the mark, and goes with its list.

**Cost.** One more empty object for each backup. A run that dies as it prunes can leave one behind, which does no harm. 0.4.0 ignores them.

**Test.** `BackupBucketTest.aMarkWhoseUploadComesLateHidesNoBackup`. A backup now makes more requests, so the other tests there pause and kill it at each of 38 steps, where they had 32.
