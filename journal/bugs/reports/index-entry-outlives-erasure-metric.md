# An index entry outlives the metric of erasure

Found by our own review.

**Harm.** Every node said that deleted objects were erased, while a shard with no leader still had their keys in an index.

**Promise.** monitoring.md: all that was deleted before `skald_erased_before_seconds` has left the disk.

**Trigger.** An indexed object is deleted while the shard of its entry is down.
