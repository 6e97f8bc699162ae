# A backup took the older of two running builds for the newer

**Found by** an independent tester, on real nodes. [An earlier fix](backups-keep-abandoned-build.md) had caused it, and no release has it.

**How it showed.** An upgrade with a migration stopped after two of three nodes. A rollback was begun, and interrupted before it touched a node. The next backup gave no warning, but `restore` found that its code could not read it.

**Cause.** Builds were ordered by the latest folder in `lib` that had their files. The rollback had left one with the old build's, which no node had been given.

**Fix.** Each node's build is looked for from the installation that `cluster.json` names for that node downwards. A later installation counts only if no earlier one has the files.
Preferring any folder that the file names would not do: a rollback names its folder for a node before that node has left the new build.

**Cost.** None.

**Test.** `RunningCodeTest`.
