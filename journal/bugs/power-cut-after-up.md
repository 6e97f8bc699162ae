# A power cut soon after `skald up` left empty jars

**Found by** an independent tester, who shut an ext4 image down without a flush. The data was sound, but 75 of the 84 other files were empty, and the cluster could not start.

**Cause.** `Libraries.installIn` synced nothing, while `cluster.json`, which names its files, was written durably.

**Fix.** It syncs every file and folder of the installation before it returns, for `init`, `up`, `upgrade` and `restore`. The cluster's folder is made durably too.

**Cost.** About 80 syncs in each of those commands.

**Test.** `FoldersTest.initSyncsTheCodeThatItInstalls`, which counts syncs with the JDK's flight recorder.
