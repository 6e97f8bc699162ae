# An accepted rollback could not read a set

**Found by** an independent tester. A cart had one shirt in two sizes, and the build was rolled back past `size`. The saga stalled on its input, and was undone.

**Cause.** The upgrade's check let a message lose a field anywhere, but the codec refuses members or keys that have become equal.

**Fix.** The check refuses a lost field at any depth inside a set's member or a map's key, unless the record has an `Unknown`. Merging the members on reading would have shipped one shirt of two.
Shapes were compared once each, so a record that is in a list and also in a set is now compared for both.

**Cost.** The check sees types, so it refuses such a rollback even if no stored members would merge.

**Test.** `SchemaTest.aMessageMayNotLoseAFieldThatTellsMembersOrKeysApart`.

At first the rule applied to the whole history, so a change that 0.4.0 had allowed barred every later deploy and restore (`old-set-change-bars-upgrade`, from another independent tester). It now [excuses a loss that the running builds already have](second-rollback-merges-set.md).
