# After one death, rebalancing emptied a live node and did not end

**Found by** us, on 12 machines with 24 shards under heavy load. Node 5 died with 6 replicas. The directory made 33 copies of 2 GB in ten minutes, emptied node 4, and put 10 replicas on node 7.

## Causes

The logs show three bursts: 7 copies around the rebuild, 13 under load, and 13 just after node 0 had handed over what it led. We suspected the new trades between loops, and noisy loads. Both were at fault, but neither emptied the node.
The directory logs no plans, so these causes come from reading the code and from reproducing the pattern on `PaperCluster`.

1. **A new leader of the directory took the dead node for merely silent.** A silence was stored each time it grew by a sixteenth of `rebuildAfter`, and the last step was always a little short of that.
2. **A silent node completed a trio.** Nodes 3 and 4 were then no longer spares, so their shards lay astride two trios. Their own could take nothing, so every shard was gathered into the other. Nothing limited what gathering took from a node or gave to it.
3. **Noise became the new weights every 20 s.** With 24 shards on 11 nodes, some node leads 1.375 times the mean until shards split, so the weighing never stopped.
4. **Plans were carried out in part.** A whole plan lowers the sum of squares, but half a trade, or one copy of three, raises it. Each weighing dropped the plan, along with the splits that would have ended the overload. The next plan went on with a long move only if it led to a whole trio, and otherwise undid it, as it did for shard 13.
5. **A trade could just move the crowding.** With 24 shards on 22 loops, the least noise paid for six copies.

## Fix

- The end of the wait is stored.
- No move takes a node below half the mean share of the keys, or above 1.5 times it, in whatever order the plan is carried out. Only a third copy or the parting of copies overrides that. A shard astride two trios waits while either has a silent node, and may be gathered by one copy if it keeps a spare.
- A shard keeps its weight unless the change exceeds the range of its four windows. Where the plan was right about its leader's overload, the change must exceed that by 15% of the weight.
- New weights wait for the plan to end, and any long move that has begun is finished.
- A trade must leave the loop that takes the shard uncrowded. The directory's shard never trades.

**Why it ends.** For given nodes, weights and trios, a repair lowers the number of replicas and shards that are out of place. Levelling puts none out of place, and each of its changes lowers the sum of squares by at least its price. Splits are bounded.
The unit of that argument is a change, which may be three copies or a trade of six. A fault, an operator or a new leader of the directory can still cut a plan short and drop the changes not yet begun. For that case we have generated runs, and no proof.

## Figures

These are copies for the reported cluster on `PaperCluster`, with one round of orders in 20 s, for 20 minutes after the death. Each shard's load varies at random in each window. They are single runs, and each row includes those above it.

| | no noise | ±10% | ±30% | ±50% |
| --- | --- | --- | --- | --- |
| Before | 19 | 54 | 124 | 168 |
| Bounds on data, and narrower trades | 11 | 16 | 88 | 119 |
| Weights that ignore noise | 11 | 12 | 17 | 22 |
| Whole plans, and any long move finished, which let spares trade again | 11 | 12 | 17 | 47 |

Making the dead node silent again then cost 20 to 38 more copies and emptied nodes 3 and 4. It now costs none.

We also ran 1,000 clusters of 6 to 24 nodes, with 1 to 4 loops and zones, through three deaths or additions each, idle and with noise of up to ±30%. Half had failovers and silences as well. A share is the mean of what the nodes hold.

| | before | after |
| --- | --- | --- |
| Shares copied in 20 minutes after a death under load: mean, and most | 9.1, 41.9 | 2.6, 9.7 |
| In the second 20 minutes after any event | 3.5, 34.4 | 0.2, 5.0 |
| After a death when idle | 1.9, no end | 2.1, 7.7 |
| Idle events of 3,000 whose orders never ended | 3 | 0 |
| The fewest shares that a move left on a node | 0 | 0.45 |
| The most, small zones included | 2.43 | 2.15 |
| The busiest node after a death under load: mean | 1.13 | 1.10 |

## Not taken

- **Reverting trades.** It would have left causes 1 to 3, and growth would again leave some loops with double load.
- **Letting a rebuild pass 1.5 shares to stay within a trio.** An idle death then copied 1.96 shares against 2.23, but one in ten put over 1.58 on a node, against 1.44. A full disk is worse than a copy.

## Still open

- The event that completes a trio is dear. In 2,000 cases of `ChurnTest`, four additions to clusters of 20 or more nodes copied 10.4 to 12.4 shares, which is over that test's limit of 10.
- The bounds count keys, and not bytes.

**Tests.** `ChurnTest` and `SilencesTest`.
