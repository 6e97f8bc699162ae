# A replaced group served again after `assume-lost`, and lost what it acknowledged

**Found by** seed 8000877, as an index that stayed 66% filled.

**Wrong guess.** Two splits came just before the audit, so we suspected that a half's notice had overtaken its parent's. A trace of the notices showed instead that one shard
had begun the new history twice, a second apart, and had forgotten all that it had taken in between. The index was only the witness.

**Cause.** The shard had moved just before the loss. Two of the old group's disks did not know that, and `assume-lost` let them elect a leader. That one committed and
acknowledged writes until it heard of the new group, whose copy then replaced its own.

**Fix.** The command collects the witnesses' maps, and each node saves and follows the latest before any of its shards stops waiting. The maps travel only from format 5 on.
A move that only a silent node knows of still can't be learned.

**Cost.** Each witness sends its map, and may save its own once more.

**Test.** `LostPlacementTest.aGroupThatWasReplacedDoesNotServeAgain`.
