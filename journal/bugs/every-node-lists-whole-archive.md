# Every node of a restore listed the whole archive

**Found** by [the run at full size](../full-size-with-the-archive.md). About 450 s of archive had some 200,000 objects, at one for each host and second, and each of 475 nodes listed them all, to find the thousand or two of its own sources.
The store's index was at full CPU for 135 s, of the 223 s that the downloads took. Routers, which need no object, took up to 128 s. The cost was the square of the hosts times the archive's length, so half an hour would have taken that store about 9 minutes.

**Cause.** An object's name begins with its time, so a listing can't select a source. `Spool` filtered the names after it had them. We had measured the planner at 600 hosts, and had left the nodes' listing as a remark.

**Fix.** An object of the [index](../restore-cost.md#an-index-of-the-heads) now has its source in its name. A node lists the index, which has a twentieth of the names, and downloads what its sources' entries name.
It lists the archive itself only from where one of its shards' chains stops, until every chain has passed the listing. So the index is still only a cache: an archive of 0.6.0, which has none, is listed as before. A node with no shard lists nothing.

| rejected | why |
| --- | --- |
| The names in each node's plan | A day between backups overflows a Secret. |
| Name objects by period, then source | Planning and pruning rely on their order in time, and 0.6.0's names must still be read. |
| List each source's prefix in the index | The salts of 0.6.0 make thousands of sources for each node. |
| Have the planner say which periods lack an index | That grows with the archive, and fails if the index is lost after the plan. |

**Left.** The cost is still quadratic, at a twentieth of the size, and the last 20 s of a cluster that died have no index. The fix was not run at full size.

**Tests.** In `ArchiveReadingTest`, `aNodeListsTheArchiveOnlyWhereItsIndexIsMissing` lists under 3,000 names where there are 30,150, and `aRouterListsNothing`.
