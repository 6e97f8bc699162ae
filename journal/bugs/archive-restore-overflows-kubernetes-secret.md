# A node's restore plan outgrew a Kubernetes Secret

**Found by** an independent tester. Eight idle minutes after a backup, `restore.json` passed 1 MiB.

**Cause.** It listed a step of 245 bytes for each replica and second.

**Fix.** It names the marks to reach and the sources to read, and the node finds the steps as it downloads. See [the design](../restore-cost.md). The half of a split needs the source of the split's own segment too, though it does not replay it. My first version left that out.

**Cost.** Each node lists the archive from its backup.

**Tests.** `ArchiveReadingTest#aLongArchiveHasASmallPlanThatLeadsThroughASplit`, and `checks/finds/archive-restore-overflows-kubernetes-secret`.
