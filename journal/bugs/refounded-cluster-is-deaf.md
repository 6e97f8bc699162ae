# A cluster with a `knownHistory` could be founded again

**Found by** an independent tester, by reading.

**Cause.** `skald found` went by the disks and `knownNodes` alone. It began the first history on nodes whose files told them to ignore it.

**Fix.** A `knownHistory` proves that the cluster has run, so founding is refused.

**Test.** `ContainersTest.norOneWhoseFilesShowThatItHasGivenANodeUp`.
