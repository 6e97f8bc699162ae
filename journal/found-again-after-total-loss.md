# `skald found` founded a cluster again after every volume was lost

It was a known issue, with a test that was expected to fail. With all volumes empty, or the living nodes out of the founders' reach, the command made a healthy, empty cluster under the old name.

**Cause.** The nodes are then exactly as they were before the first founding, and the manual ran the command inside a pod, where nothing lasts.

**Fix.** The operator's folder does last. `found --dir` leaves `authority/founded` there, as do `backup` and `add-node`, which covers a cluster that 0.2.0 founded, and any that has moved to added nodes.
With that mark the command sends `hasRun=true`, and the nodes then hand out no new ticket. A repeat still finishes an interrupted founding. The manual now runs the command with `--dir`.

**What remains.** Without `--dir`, or with one that can't be written, nothing can remember. The command says so. Refusing that form would break the manual of 0.2.0, and the only way in for those who can't reach their pods.

**Cost.** None.

**Test.** `ContainersTest.aClusterThatHasLostEveryVolumeIsNotFoundedAgain`.
