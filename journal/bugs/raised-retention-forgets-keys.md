# A raised retention did not apply to stored keys

**Found by** an independent tester, on real nodes. After a restart from 45 s to 1 h, a repeat at 52 s deposited and charged again.

**Cause.** A row's expiry is fixed when it is written, and both readers and stores went by that alone.

**Fix.** Each shard records its leaders' retentions (`Retention`, format 3). Any replica with a longer one keeps the rows for as much longer, with no commit needed, and tells
its store so through `Store.keepFrom`. Journals are left out, since a type's own short retention is a promise of erasure.

**Rejected.** Rewriting the rows, which at scale would race their expiry.

**Cost.** Each replica reads two small rows every 30 s. Reading them five times a second failed `ColdReadsTest`. A raise in the same restart as the upgrade from 0.2.0 can't be seen.

**Test.** `ExpiryTest.norBeforeARaisedRetention*`, which failed before, and `ErasureTest.keysThatMustBeKept*`.

That left [a node that missed the raise](missed-node-forgets-keys-early.md).
