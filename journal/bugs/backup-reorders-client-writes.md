# A backup held a client's later write and lacked its earlier ones

**Found by** an independent tester, whose one client wrote to objects on nine shards, each write after the last was answered. A restored cluster had deposit 2,804, and lacked 11 that came before it.

**Cause.** [The cut](../backup.md) orders only what travels in parcels and receipts. A shard that had cut went on answering, and a client's next request could reach one that had not. The shards were asked one after another, so the window grew with their number.

**Fix.** The command arms every leader, has all cut at once, and then lets all go on. Between its cut and that last request a leader seals no batch (`CutRequests`), which to the rest of the system looks like a slow disk. So no answer, read or outside call
shows anything later than the cut until every shard has cut.

- The hold ends by itself after two seconds, and dies with the leadership. The last request is answered only after a commit, and says whether the hold lasted, so no clock is trusted. If it did not, the attempt fails.
- A parcel's stamp can bring the cut before the command does. The command's own request would then wait behind the hold, so these requests go through no queue.
- Arming is a step of its own, so that the stamps of an abandoned backup hold nobody.
- After a failure the command lets the holds run out. Ending them could spoil a second backup that had chosen the same number.

Stamps stay: 0.2.0 does not know the new request, so a cluster with such a node is backed up as before, and the command says so. The simulation takes half its backups in that way.

**Cost.** Every shard pauses for two rounds of requests in each backup. With nine shards on three nodes that shared four cores with the command, at 200 writes a second, the slowest write during each of six backups
took 19 to 64 ms, against 4 to 13 ms between them. That includes the rest of the backup's work. Large clusters were not measured. A leader that changes between arming and the end of the hold now costs an attempt.

**Test.** `BackupMomentTest`.
