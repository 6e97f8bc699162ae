# One flipped bit in a manifest rolled a leader's store back

**Found by** an independent tester. A bit in the length of a manifest's record was flipped under a running leader. At the next erasure pass its wallets read 0, and the
next deposits carried the loss to the other replicas. Nothing was logged.

**Cause.** RocksDB takes a length that passes the end of the file for a torn write, opens the store as it was before, and deletes the later tables. That is right at a start,
where the replica goes on from the position that it finds. But the store is also opened again under a running replica, and nothing compared the positions.

**Fix.** `LiveDatabase` owns the saved position, and every opening must reach it. The check is made on a read-only instance, since opening to write deletes the evidence. A snapshot
or a split's copy must reach the position that it was announced with.

The stand-in that serves reads during erasure races with the old instance's last compaction, so its failure proves nothing. It now leads to a full reopening, which is the only judge.

**Cost.** See [the lost folder](disk-lost-while-running-resets-objects.md).

**Test.** `StoreDamageTest`, which harms the files in eight ways before each kind of reopening.
