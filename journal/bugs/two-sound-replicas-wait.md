# Two waits that are the price of surviving an old disk

**Found by** an independent tester, on real nodes, as `two-sound-replicas-wait` and `death-after-stall-stops-shard`. Both stay. [Replication](../../docs/replication.md#which-failures-make-a-shard-wait) lists them.

**All three stop, and one never returns.** Let X and Z commit a write that Y has yet to get, and let X then start from a disk of just before it. X and Y now have the very bytes that they would have if the power had failed before that write.
Any rule that serves after the power cut therefore loses a confirmed write, with only one bad disk. In the model, `ONE_REPORT` is that rule, and Spin finds the loss.

**One is left out, and a second dies before it is back.** The leader can't tell that death from a cut link. If it went on with the member that is out, the absent node would still prove that member to be out, and the leader, restarted from an old disk, would go by its report alone.
`EXCLUDED_ACKS` and `EXCLUDED_VOTES` are that rule, and Spin finds that each breaks the proof. Doing without such proofs would end this wait, but a shard would then stop at every restart while a node is dead, which is far more common.

Five copies would end both. Until then `skald assume-lost` does.

**The planned restart was looked at again for 0.7.0, and not built.** [Its model](../five-copies.md#a-planned-restart-with-three-copies) is safe, but its search for dead ends leaves no member out. With exclusions switched on, that search fails.
By argument, that is the second wait above: a JVM takes longer to restart than the 1.5 s after which its replicas are left out, and no witness helps after that. So the design would cover only a death in those first moments, of the one peer that is not the witness.

## A last attempt, and why it can't work

We modelled what a deploy really needs: a member that is out comes back by whichever peer still runs (`STANDS_IN`). Spin finds a lost commit in 841,384 states, with one restart and one old disk. No variant escapes that, because of these two histories.
In both, X has stopped and been left out, and Z is then cut off.

1. X returns, and commits a write with Y. X is cut off in turn. Y restarts from a disk of before that write, and the link to Z heals.
2. X never returns. Y restarts, and the link to Z heals.

Y and Z hold the same bytes in both, on disk and in memory, and X is silent in both. The second is a restart beside a dead node, which is promised to serve. So in the first they serve too, and the write is lost.
Y can't tell a cut from a death, so if X and Y go on when Z dies, they go on in the first history. **Three nodes can serve when the first absentee returns, or when the second does, but not both.** It makes no difference whether X stalled, crashed or stopped cleanly.

| design | X restarts and Z dies | X is dead and another restarts | verdict |
| --- | --- | --- | --- |
| Today's | Waits | Serves | Kept |
| X comes back by either peer | Serves | Serves | Loses a commit |
| X comes back by one fixed peer, and only that peer's proof counts | Serves, unless Z is that peer | Waits, if it is that peer that restarts | Safe in 16.3 million states (four entries, one election, two restarts) |
| That rule, only for a minute after a clean stop | The same | The same, for that minute | A stop does not say whether a start will follow, so it breaks the same promise. |
| A fourth node records each return, and is asked before a proof is used | Serves | Serves while that node does | Not modelled. A cluster of three has none, and the directory can't do it for its own shard. |

The fixed peer gains half of the deaths that come within seconds of a stop. It loses half of the restarts during a whole outage, which among three nodes lasts until the host is replaced. We did not build it.
