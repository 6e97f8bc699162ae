# Two waits that are the price of surviving an old disk

**Found by** an independent tester, on real nodes, as `two-sound-replicas-wait` and `death-after-stall-stops-shard`. Both stay. [Replication](../../docs/replication.md#which-failures-make-a-shard-wait) lists them.

**All three stop, and one never returns.** Let X and Z commit a write that Y has yet to get, and let X then start from a disk of just before it. X and Y now have the very bytes that they would have if the power had failed before that write.
Any rule that serves after the power cut therefore loses a confirmed write, with only one bad disk. In the model, `ONE_REPORT` is that rule, and Spin finds the loss.

**One is left out, and a second dies before it is back.** The leader can't tell that death from a cut link. If it went on with the member that is out, the absent node would still prove that member to be out, and the leader, restarted from an old disk, would go by its report alone.
`EXCLUDED_ACKS` and `EXCLUDED_VOTES` are that rule, and Spin finds that each breaks the proof. Doing without such proofs would end this wait, but a shard would then stop at every restart while a node is dead, which is far more common.

Five copies would end both. Until then `skald assume-lost` does.

**The planned restart was looked at again for 0.7.0, and not built.** [Its model](../five-copies.md#a-planned-restart-with-three-copies) is safe, but its search for dead ends leaves no member out. With exclusions switched on, that search fails.
By argument, that is the second wait above: a JVM takes longer to restart than the 1.5 s after which its replicas are left out, and no witness helps after that. So the design would cover only a death in those first moments, of the one peer that is not the witness.
