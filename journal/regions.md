# Regions

**The problem.** A cluster could be stretched over regions with `lead-nothing`, but simulated runs showed three faults. Every node of a far zone failed `/health` as slow. A lost home's leaders scattered over the other zones.
And with a replica silent, each commit took two round trips.

## A home

Each node's record holds its zone's place in the order of homes. So the order travels and is saved as the list of nodes is, and a shard needs no directory to act on it, which matters when the directory's own leader is in the lost region.

| option | verdict |
| --- | --- |
| Only the planner chooses preferred leaders | Not enough. It moves no shard that has a silent member, and after a region's loss all have. |
| A leader hands over to any replica that is nearer home | Not built. It would hand over to a node that is cold or slow, and then again to the preferred one. |
| **A replica that is nearer home claims the shard, as the preferred one does** | Chosen. Claims are already paced, and wait for a node to be warm and level. Members also campaign in that order. |

In `fiveregions5`, on real nodes with delayed links, a switch of 15 shards took 9 s, and no request got a 503 meanwhile. The longest gap between probes, which are 0.2 s apart, was 0.39 s.
When the home was cut off it was 2.0 s, and when the home returned 0.35 s. A survivor's restart stopped its shards for 5.3 s, since all three survivors are needed.

## Distance

| option | verdict |
| --- | --- |
| Compare followers only within a zone | A cluster of three copies in three zones could then find no slow host at all. |
| Take off the least time that an append has taken | Under load every append waits for a sync, so a slow disk would pass for distance. |
| Take off the least round trip ever seen | A route that became longer would mark a region as slow for good. |
| **Take off the least round trip to that zone in the last 5 to 10 s** | Chosen. It comes from the clocks' echoes, which leave out the time for which a frame was held. |

The price is that a slow link to a shard's only replica in a zone counts as distance after ten seconds. A slow disk or a stuttering process there is still found.

## A silent replica

While no other leader could be elected, a leader that has been [suspended](suspended-leaders.md) must not put a misdated entry on its own disk, since a restart could commit it. So it asked a peer for the time, and only then proposed.

| option | a commit waits for |
| --- | --- |
| Ask first, as before | Two round trips and a sync |
| Go by the last commit's answer | Not safe. That answer may have waited out the suspension in a socket. |
| Ask only the nearest peer | Less with five copies, but the same with three |
| Send the entry, and write it here when the follower has acknowledged it | A round trip and two syncs, which is worse than before on a local network |
| **Send the question and the entry together, and write the entry when the question is answered** | A round trip and a sync |

Followers already refuse a suspended leader's entries, so only the leader's own disk needed the guard. If the check fails, the leader forgets the entry as a crash would, and steps down. Followers of 0.5.0 do not refuse, so this waits for format 6.
With the home lost and the third region 70 ms away, a checkout's p50 fell from 1,370 to 696 ms with five copies, and from 1,367 to 705 with three. A turn that reads the time still asks first.
The question [has since gone](suspended-leaders.md#a-batch-counts-from-when-a-follower-took-it), and the entry is written at once.

## An election that never ended

Once seeds put zones 70 ms apart, one in 420 left a shard with no leader. In a group that a move has just made, a replica campaigns at once when a peer probes, since that peer has only now started.
But a peer with an empty disk probes every 100 ms, and a pre-vote and a vote took 140. A candidate now ignores that hint.

## What a checkout waits

`bin/simulate --distances 0,2,5,10,30,70` offers 300 checkouts a second to 12 shards, with the third region 70 ms away. These are virtual ms, from one seed.

| round trip to the second region | three copies, p50 | p99 | five copies, p50 | p99 |
| --- | --- | --- | --- | --- |
| 0 | 22 | 86 | 27 | 74 |
| 2 | 40 | 93 | 44 | 88 |
| 5 | 68 | 123 | 72 | 127 |
| 10 | 115 | 159 | 120 | 159 |
| 30 | 312 | 384 | 299 | 362 |
| 70 | 675 | 771 | 671 | 770 |

**What stands in the way.** The limit is six round trips, one for each commit in a row, and the slope is 9.3. The rest is the wait for the batch ahead, since a shard has one in flight. A second batch in flight would save up to a third.
