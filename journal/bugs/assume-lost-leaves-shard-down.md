# `assume-lost` disowned disks, and left their shard down

**Found by** an independent tester, who lost two hosts of one trio in a cluster of six, and named both.

**How it showed.** The command exited with 0. The survivor waited for an election for ever, and a lost host that came back after all had to give up its replicas.

**Cause.** Giving a member up excuses it from the restart guard, but an election still needs a quorum of members. The command counted the remaining nodes over the whole cluster, and not by shard.

**Fix.** Before anything is disowned, the command checks every shard in the latest map that any node has. If one would lack a quorum, it refuses, and says which lost nodes to start again with empty folders, and which to name then. That order has always worked, but no page gave it.

**Cost.** The operator needs somewhere to run those empty nodes. Any machine will do, since a node's address may change.

**Test.** `LostNodesTest.aShardsMajorityIsNotGivenUpUntilEmptyNodesMakeItUp`, which also follows the advice. Another case there had given up two of a shard's three nodes and asserted success. It now keeps five copies.

**Considered.** Letting a lone survivor elect itself. It would then acknowledge writes on one disk, or need a way to change a group outside its log. Either is a new protocol, for a case that an empty node already covers.
