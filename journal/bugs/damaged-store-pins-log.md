# One damaged store kept its node's whole log while a peer was away

**Found by** an independent tester, who cut the power, kept one node away, and damaged a store on another. That node's log grew to 269 MiB against a `retainedLog` of 16.
It was a regression of [keeping a lost store's log](missing-stores-clear-logs.md).

**Cause.** The waiting replica gave the log its empty store's position as the checkpoint, so all its entries counted as unsaved. They were committed, and so were not relocated either.

**Fix.** While its store is lost, a replica leaves the log's checkpoint as it was. What that store had is no use without it, and is not needed if it returns.
The replica also counts as [stuck](stuck-store-pins-log.md), so its later entries are relocated.

**Cost.** After a restart the log does not know what peers want of that replica, so it may take four times `retainedLog` until those entries have gone.

**What remained.** As for any stuck store, over 32 MiB of entries past the checkpoint held the log, until [entries could be copied](stuck-store-pins-log.md).

**Test.** `MissingStoresTest.aLogThatIsKeptDoesNotKeepThoseOfOtherShards`.
