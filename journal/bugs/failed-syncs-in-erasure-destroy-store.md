# Two failed syncs in one erasure ruined a store

**Found by** an independent tester, with `EIO` from a manifest's sync and then from the folder's. A one-node cluster refused to start, since a table was missing.

**Cause.** After a manifest has failed, RocksDB's next writer begins a new one. It renames `CURRENT` before it syncs the folder. If that sync fails, it deletes the writer's tables, which the new manifest names.
[The fix for checkpoints](failed-sync-destroys-store.md) needs a mark before each write, and compactions had none.

**Fix.** The rule is now at the opening of a store, so it covers every writer, RocksDB's own compactions included. The old manifest is deleted only after a switch that succeeded. So if a store lacks a table, and an earlier manifest is still there
and has all of its own, `ManifestSwitch` goes back to that. This also opens the stores that the bug has already struck.

We first meant to stop all writers after a failure. That can't stop a compaction that is under way, and a manifest is also replaced when it has grown, with no failure before.

**Cost.** One more listing of the folder at each opening.

**Test.** `FileFaultsTest.norDoTwoFailedSyncsInOneErasure`. It passed on the old code at first, because only one of its store's families had anything to compact. `-Dfaults.pairs=24` goes through a whole erasure.
