# An upgrade took away an action's undo

**Found** by an independent tester, on a real node. A saga that was cancelled afterwards could not refund its card.

**Cause.** A manifest named the undo of an object's step, but not an action's.

**Fix.** The undo is one of the action's [duties](upgrade-accepts-unschedulable-handler.md), at the same cost.

**Test.** `UpgradeCheckTest.anActionKeepsItsUndoWhileASagaMayNeedIt`.
