# Restarting an empty disk ends the wait that protects the last copy

Found by an independent tester.

**Harm.** Confirmed deposits are lost for good, with no `assume-lost`, and every node reports itself healthy. Putting the missing log back no longer helps. In three runs, 12, 5 and 7 of 12 wallets lost a deposit.

**Promise.** `docs/replication.md`: a replica "that starts with an empty disk" goes only by peers that are not rebuilding, and one with lost files waits "beside an empty disk, unless the third replica provably has everything. No commit is lost". Only a replica "that has merely missed a split or a move" is excepted. Two replicas with lost files "wait for each other" (D8).

**Trigger.** A shard that has once been split. n3 is down while writes are confirmed. n1 starts without its `log`, and n2 with an empty disk. They rightly wait. Then n2 is restarted, as an operator may do with a node that stays unhealthy.
With `KEEPS_MAP=1` no restart is needed: n2 has lost `log` and `stores`, but still has its `map`.

**Cause.** `Shard.mayStartEmpty` is true if the shard's epoch is above 0 and the node is not `refilling`. That flag is only in memory, and `Host` sets it from `!map.found()`. The waiting node saves a map, so its next start passes for one that missed a split. It joins on the rebuilding replica's report and takes a term. `RestartGuard.take` then believes it, since its term is not 0, and the shard goes on from n3's old data.
The journal says that the restart "can't be detected", but the flag could be saved with the map, and set too when a map is found beside no log.

**0.4.0** loses the same deposits, even without the restart. So the fix is incomplete, and this is no regression.
