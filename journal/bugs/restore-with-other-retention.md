# A restore with a longer retention missed that an id may have been used twice

**Found by** an independent tester, by reading. With `restore --retention 48h` of a cluster that had 24, a release 25 hours after the backup held nothing, and the repeat of an id's second use got the key of its first.
A shorter retention held calls for no reason.

**Cause.** What the old cluster may have done, in reusing ids and beginning eras, was worked out with the new cluster's retention.

**Fix.** The restore notes the retention that the backup's shard last ran with, and the secret goes by it until the release. A change to the old cluster's retention after the backup can't be known.

**Test.** `RestoreTest.aLongerRetention*` and `aShorterRetention*`.
