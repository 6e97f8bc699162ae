# Retiring a type that was placed by prefix hid its sagas

**Found by** an independent tester. A saga that was still being undone got 404, and its refund could not be resolved.

**Cause.** Requests were placed by the running build, which no longer had the type.

**Fix.** They are also placed by the cluster's agreement, which keeps every type's placement for ever.

**Test.** `UpgradeCheckTest.aRetiredTypeKeepsItsPlacementByPrefix`.
