# A repeat got new keys if the old cluster had replaced a secret of format 2

**Found by** us, by reading, and by [seed 42114674](../seed-sweep.md). A backup held a secret of format 2. The old cluster replaced it, and a later purchase was repeated after the restore under the first secret, and charged twice.

**Cause.** Such a secret's successor comes by chance: at its end, at any backup in the second half of its life, or at the first backup at format 3. A new cluster is at format 2 until all its nodes have reported, so it makes such secrets too.

**Fix.**

- A cluster's first backup waits until every live node has heard of format 3, unless some node runs an older release. The first cut then replaces any such secret.
- A restore notes from when the secret may have been replaced. If the release comes later, requests are held as [when an era began](late-release-stops-payments.md), with the same warning, until `--accept-new-keys`.

**Rejected.** Founding at format 3. The `skald` command may found a cluster whose application holds 0.2.0, and a node with no data can't tell a founding from a lost disk.
Holding after every restore of such a secret. That would stop a prompt restore of a fresh backup from 0.2.0, whose keys are right unless the old cluster was upgraded meanwhile.

**Cost.** If a backup from 0.2.0 is restored with this release's code, and released when its secret has under half a retention left, new purchases wait for an operator. 0.2.0 sent them, and its keys were right if no later backup had begun and the secret had not ended.
The first backup of a cluster that lacks a founder takes ten seconds longer.

**Still open.** The old cluster moved to format 3 after the backup and began another, and the release came in the first half of the secret's life. A cluster that is at format 2 at its release holds nothing, since that format has no place for the hold.

**Test.** `RestoredChainsTest.aBackupFromAClustersFirstMoments*` failed before. `NoncesTest.aRepeatIsHeldIfTheOldClusterMayHaveReplacedTheSecret` replaces the test that asked for the lost nonce, which nothing can know.
`noneIsHeld*` and `noHoldBegins*` bound the hold. `aRepeatIsHeldOrGetsItsNonce*` and `orThoughTheRestoredOneIsAtFormat2*` are expected to fail.
