# An undo that deleted ran another saga's undo out of order

**Found by** an independent tester, on real nodes, before any release had it. A deposit was returned while the room that its saga had opened next was still open.

**Cause.** The first fix for [a dropped deletion](undone-subscription-goes-on-billing.md) undid the object's other steps at once. We had judged the order harmless, as the object was about to go. But "take before you give" rests on it, and
the wait can last as long as a third saga.

**Fix.** Every undo runs in its saga's order, and the deletion waits instead.

**Rejected.** Deleting at once, and holding back only the other undos' messages. The deposit would still vanish early.

**Cost.** See the other bug.

**Test.** `DeletionTest.thatSagaKeepsItsOrder*`.
