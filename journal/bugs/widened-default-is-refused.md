# A set with a default can't become a list

**Found by** an independent tester (a model). It is a regression from the fix of [new-initial-state-changes-stored-objects](new-initial-state-changes-stored-objects.md).

**Harm.** A harmless build is refused, and told to "give that field its former value with @Added", which it does. Only `--force` or a migration gets past.

**Promise.** `docs/upgrades.md` lets a set widen to a list with no migration.

**Trigger.** `@Added("[\"email\"]") Set<String> channels` becomes a `List<String>`, with the same annotation.

**Seen** in 2 runs of 2. 0.6.0 takes the build (one run). The check is `checks/finds/widened-default-is-refused`.

**Cause** (read). `Defaults.hash` mixes an item's position into its hash for a list, and not for a set.

**Siblings** (read). A default from the initial state has the same hashes. A record, a list or a map that becomes a `JsonNode` is hashed in another way too.

**Open.**
