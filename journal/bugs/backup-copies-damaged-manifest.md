# A damaged manifest spoilt every backup

**Found by** an independent tester, who flipped one bit in a leader's manifest. Each later backup succeeded and could not be restored, and `--keep` deleted the good ones.

**Cause.** An open store never reads its manifest, RocksDB's checkpoint copies it as it is, and only tables were verified.

**Fix.** A node opens each export read-only as it makes it, and requires every file and the position. That also covers snapshots for peers and a split's copy. If the export fails that check, the store itself is opened
again, because the fault may only be in the copy: someone may have emptied `scratch`. The command opens each shard's copy too, as it lies in the backup folder, before it lists or prunes anything.

**Cost.** One read-only opening for each export, and one in the command for each shard. The command now loads RocksDB.

**Test.** `StoreDamageTest.itIsNeverExported`.
