# `skald found` founded a cluster again after every volume was lost

It was a known issue, with a test that was expected to fail. With all volumes empty, or the living nodes out of the founders' reach, the command made a healthy, empty cluster under the old name.

**Cause.** The nodes are then exactly as they were before the first founding, and the manual ran the command inside a pod, where nothing lasts.

**Fix.** The operator's folder does last. `found --dir` leaves `authority/founded` there, as do `backup` and `add-node`, which covers a cluster that 0.2.0 founded, and any that has moved to added nodes.
With that mark the command sends `hasRun=true`, and the nodes then hand out no new ticket. A repeat still finishes an interrupted founding. The manual now runs the command with `--dir`.

**Later.** Without `--dir` nothing could remember, and a `found --dir` that timed out left no mark though it may have founded the cluster. Now the nodes give a code for their empty volumes, and the command
founds only the volumes whose code it sends. That replaces `hasRun`. With `--dir` it writes the code into the mark before it founds. Without one it prints the code, which the operator gives back as `--new-volumes`.
A plain flag was rejected, since it would stay in a script. Refusing outright would shut out those who can't reach their pods.

**Nodes of 0.2.0.** We found by reading that they ignored the code, which was in the query, and founded again despite the mark. It is now in the path, which they answer with 404. The command then refuses if
the folder has the mark, and otherwise founds them as 0.2.0 did. So against them a repeat with the mark fails even if the cluster is sound, since nothing can be asked of them safely.

**What remains.** Nodes of 0.2.0 are founded unasked without `--dir`. An operator can confirm wrongly, and a bare `POST /v1/admin/found` founds any empty volumes, as it did in 0.2.0.

**Cost.** The command in the manual of 0.2.0 now takes two steps. If a volume is replaced in the seconds between the mark and the founding, the cluster must be made again with `init`.

**Test.** `ContainersTest.aClusterThatHasLostEveryVolumeIsNotFoundedAgain` and `notEvenFromInsideAPod`, and `OpsTest.nodesOfTheLastReleaseAreFoundedOnlyOnce`.
