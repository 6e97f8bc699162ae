# An accepted rollback can't read a set whose members differ only in the added field

Found by an independent tester. 0.4.0 has it too.

**Harm.** A sound saga stalls on its own input, and is undone at its deadline.

**Promise.** upgrades.md: a field that is added to a message, an input or a result can be rolled back, a removed one "is passed over", and an accepted build "can finish all stored work".

**Trigger.** No fault. An input has a `Set<Line>`, and `Line` has gained a size. A cart holds one shirt in two sizes, and the build is rolled back.

**Cause.** `ShapeChange.compareFields` lets a message lose a field anywhere. But `CollectionCoder.readInto` fails on members that have become equal, and so does `MapCoder` on keys.
The check should refuse a lost field under a set's items or a map's keys, unless the record has an `Unknown`.
