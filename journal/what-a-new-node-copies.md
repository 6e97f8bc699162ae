# What a new node copies

## The problem

A new node should cost one **share** of copying: the mean of what the nodes hold. On `PaperCluster`, growing from 21 nodes to 36 one at a time cost 2.8 shares each, and up to 12.3. It also left some event loop with up to 3.7 times the mean.
The figures below are for 1 to 4 loops and 1, 3 or 4 zones, which is 180 additions.

Tracing the copies showed three causes.

1. **The first two spares took different shards.** When the third came they formed a trio, so both gave back what they had, and all three were filled anew.
2. **Splits for growth went in hash order,** and the lowest hashes are all on the first loop. An upper half goes to the next loop, so the cluster had half as much again on one loop. No placement could be even, and trades of six copies each kept trying.
3. **Whole shards changed trios for a gain of 8%.**

## What each change gains

Each row includes those above it.

| | shares copied: mean | most | busiest loop |
| --- | --- | --- | --- |
| Before | 2.83 | 12.3 | 3.7 |
| A new spare first takes the shards that another spare has | 2.32 | 4.9 | 3.3 |
| A whole shard moves only from a node over 1.15, or to one under 0.75 | 2.16 | 5.7 | 3.7 |
| Splits go round the loops | 1.95 | 4.9 | 2.2 |
| And round the nodes | 2.01 | 5.1 | 1.9 |
| Loops count for 0.25, not 0.1 | 1.84 | 4.3 | 1.9 |
| **The same with 0.85 and 0.2, as chosen** | **1.94** | **4.8** | **1.8** |

The last step back keeps two promises: a hot key gets a node to itself, and no node is left with under 0.85 of the mean after growth. A shard of the founding width is 1.71 times a loop's share among 36, so no loop can do better than that.

**It is not one share, and the rest buys even loops.** With no trades, three or four loops cost 1.3 shares, but a loop led up to 3.4 times the mean. A copy is paid once, and a crowded loop limits the cluster for as long as it runs.
Both would go if a node could choose a shard's loop when it takes the copy. That was not built: a node's map fixes the loop before the shard arrives, and frames are addressed by it.

## A directory that keeps changing its leader

A new leader finished only the long moves that had begun. If one half of a trade was done, it dropped the other, and its own plan undid the first. Its first plan now takes up every stored move that still fits.
With a new leader after every round, 1 of 256 clusters never settled before, and none now. That is evidence, and no proof: single copies and hand-overs are still not stored.

## After a hot key

Of 144 clusters whose hot key had cooled, 3 kept a loop at twice the mean before, and none now. Of 960, 14 still do, all after a key as hot as three nodes. Three splits can put three quarters of a shard on one loop,
and then the best placement has 1.88. That too needs a choice of loops.
