# Moving a cluster's folder rewrote paths outside it

**Found by** an independent tester, by reading. When a folder had moved, its old path was replaced wherever it occurred in `cluster.json`. So for a cluster in `/srv`, `/mnt/srv/jdk` changed too.

**Fix.** It is replaced only where a path begins.

**Cost.** None.

**Test.** `ClusterFileTest`.
