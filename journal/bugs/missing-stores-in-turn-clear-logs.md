# Stores that went missing in turn lost confirmed writes

**Found by** an independent tester, who restarted three nodes without `stores`, one after another and faster than a rebuild. With the folders put back, 8 of the last 12 writes were gone.

**Cause.** [The first fix](missing-stores-clear-logs.md) waits for the peers' answers. But two peers that had already cleared their logs answered that they had nothing, and the third then cleared the last log.

**Fix.** A replica without its store keeps its log, and stays silent, if the bar falls short of the index that its log knows to have committed. With one bad disk a peer has that entry, so nothing waits.
The rule is off for a learner, a waived guard and after `assume-lost`, where the bar says nothing, and when the bar is from a later term, since the group has then gone on.

The runbook had all of `stores` put back, which deleted the stores of shards that had healed. It now puts back only those of replicas that wait.

**Cost.** With two lost stores and a third replica that lagged, one empty disk may no longer be enough to go on.

**What remains.** It takes two or three bad disks. A log learns of a commit only with its next entry, so the last writes are lost if both replicas that had them clear their logs while the third lacks them.
The model also showed that a deposed leader's uncommitted entries can make the bar long enough, since the log keeps a commit's index and not its term.

**What we rejected.** Waiting for a bar that reaches the log's last entry would stop one bad disk from healing (`WAITS_FOR_ALL` in the model). So would a cleared replica that answers nobody until it has caught up, once both peers restart.
It would have to refuse only replicas that have lost their own stores, which needs a new kind of probe, and was not built.

**Tests.** `MissingStoresTest.norIfTheyGoInTurnFasterThanTheyAreRebuilt`, and `norIfTheLastToGoLackedTheLastWrite`, which is expected to fail. The model's flaws are `LOST_REPORTS`, `CLEARS_LAST_COPY` and `WAITS_FOR_ALL`.

**Later.** [One rule for every lost file](../lost-files.md) replaced this fix, and closed what remained.
