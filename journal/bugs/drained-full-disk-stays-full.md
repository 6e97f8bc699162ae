# Draining a full disk freed none of it

**Found by** an independent tester, on a node whose own data had filled its disk.

**How it showed.** Its replicas moved away, and it kept all their stores and had no free byte until it restarted.

**Cause.** Deleting a replica needed room three times over. The tester had read the first two.

1. A node drops a replica only by its saved map, and the map could not be written.
2. The log must be cleared before the store goes, and that is a write.
3. The store's thread was retrying a checkpoint for ever, and the deletion was queued behind it.

**Fix.** The map borrows the reserve. A store that is to be dropped stops retrying. And if the log can't be written and the disk is full, `Deletion` removes the store first.

**Cost.** A crash just then leaves a log without its store. The saved map already says that the replica has left, so the next start deletes it. Only if the map is lost too does it look like lost files, which makes the replica more careful and not less.

**Test.** `DroppedReplicaTest.itsStoreGoesFirstIfTheDiskIsTooFullToClearItsLog`, and the find's script for the parts that need a real file system.

**What failed.** The first version put the store first whenever the log had trouble. An existing test rightly objected: a log that fails for another reason gains nothing by that.
Lending the reserve to the log would keep the order, but the reserve can be smaller than a segment, and other replicas' checkpoints would race for the room.
