# After a rollback, the feed gives a set's members each other's fields

**Found by** an independent tester (a model). It comes of [each shard's history of shown fields](dropped-unknown-hides-field.md).

**Harm.** An entry of the feed gave 20 items with their prices. After a rollback the same entry gave 18 to 20 of them another item's price, with no error. A map's 20 values lost theirs. A follower stores that, or passes it on to Kafka. The stored state is sound.

**Promise.** `docs/finding.md` says that a build that lacks a stored field gives it "if the last build that had it showed all of it". `docs/values.md` lets a constructor normalize its arguments.

**Trigger.** A state's constructor calls `Set.copyOf` or `Map.copyOf`, and the members have an `Unknown`. A deploy adds a field to them, and a node with the older build then leads.

**Seen** in 2 runs of 2. It passes if the constructor makes no copies. 0.6.0 leaves every price out, and gives no wrong one (one run). The check is `checks/finds/feed-swaps-fields-of-set`, which changes builds by restarting its node.

**Cause** (read). `StateReader.addToItems` pairs stored and shown members by position, since "a container is shown in its stored order". It shows the value that the constructor returned, though, and those copies have another order in each JVM. A map's pair is passed over if the names differ, but a set's members have no names.

**Siblings** (read). `new HashSet<>(items)`, since the `Unknown` changes each hash. A constructor that sorts a list by a field which the older build lacks. Any roll, while an old node leads a shard that a new one has led.

**Fix.** The feed no longer looks at the bytes that it read. It stores the very value that it has shown, in which each record carries its own `Unknown`, and pairs those two. A map's values are paired by key. A list gets no added fields if an accessor or a serializer stands between it and the client, since that could reorder it.

**Rejected.** Pairing items by the fields that both builds have would confuse two that differ only in an added one.

**Cost.** One more encoding of each state that the feed gives, only on a shard whose build lacks a shown field. It was not timed.

**Test.** `StateReaderTest.anItemKeepsItsOwnFieldsThoughTheOldBuildMovesIt`.
