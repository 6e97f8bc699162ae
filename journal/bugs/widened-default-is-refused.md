# A set with a default can't become a list

**Found by** an independent tester (a model). It is a regression from the fix of [new-initial-state-changes-stored-objects](new-initial-state-changes-stored-objects.md).

**Harm.** A harmless build is refused, and told to "give that field its former value with @Added", which it does. Only `--force` or a migration gets past.

**Promise.** `docs/upgrades.md` lets a set widen to a list with no migration.

**Trigger.** `@Added("[\"email\"]") Set<String> channels` becomes a `List<String>`, with the same annotation.

**Seen** in 2 runs of 2. 0.6.0 takes the build (one run). The check is `checks/finds/widened-default-is-refused`.

**Cause** (read). `Defaults.hash` mixes an item's position into its hash for a list, and not for a set.

**Siblings** (read). A default from the initial state has the same hashes. A record, a list or a map that becomes a `JsonNode` is hashed in another way too.

**Fix.** Each place in a default's list has a second note, hashed as if that list were a set. It is compared where the other build has a set at that path, and the plain note everywhere else. Dropping positions from all hashes would have been simpler, but would let a build reorder a list in stored values. The cost is one more note for each place and each list around it.

**Not covered.** A default that becomes a `JsonNode` may still be refused, as may one in which two nested sets become lists in one build. Both refusals harm no data, and the sets can widen in two deploys.

**Tests.** `DefaultsTest.aSetMayBecomeAListOfItsMembersWhoseOrderThenCounts` and `aListKeepsItsOrderWhileASetInItWidens`, and the check.
