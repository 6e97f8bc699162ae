# Operating hundreds of hosts

## The problem

We knew these from reading the code, and from sizes measured on small clusters.

- `restart` and `upgrade` took one node at a time, at 13 s each, so over two hours for 600. They waited until every node was steady, so any dead one stopped them, and a second run began again at the first node.
- Each console tab asked every node every second. A node's view is 2.7 KB with three replicas, and a refresh of 600 nodes would be about 4 MB.
- Each Java client fetched all routes every second, about 130 KB.

## Waves

A wave has at most one copy of each shard, and only if a majority of that shard's copies are on other, steady nodes. Each wave is chosen from a new survey of all
nodes, since a plan made at the start would be wrong after the first death or move. The survey asks the nodes themselves, and not the directory, whose reports
may be seconds old. While a wave comes back, only its own nodes are asked.

A wave is at most a tenth of the nodes. A whole zone at once would take three waves, but would put half as much work again on the others.

`RollTest` runs the real `Roll` on modelled maps in virtual time, and checks each shard's majority at each stop. It gives a node 30 s to come back. These are its waves and seconds.
The test has three shards a node, and we changed that to eight for the last two columns.

| map | 3 shards a node | 8 shards a node | 8, taking nodes in the order of their names |
| --- | --- | --- | --- |
| 600, in trios | 15 in 493 s | 15 in 493 s | 17 in 559 s |
| 600, scattered over three zones | 15 in 493 s | 16 in 526 s | 22 in 724 s |
| 600, scattered | 15 in 493 s | 20 in 658 s | 24 in 790 s |
| 1,000, scattered | 16 in 526 s | 21 in 694 s | 24 in 793 s |
| 600, five copies scattered | 22 in 724 s | 40 in 1,318 s | 47 in 1,549 s |

So the planner goes zone by zone, and first takes the nodes that share shards with most of those left. Five scattered copies of many shards would miss 15 minutes. Taking two of five at once would help,
but leaves no room for a failure, so we did not.

Real nodes, all on the same two cores of a busy machine:

| run | waves | time |
| --- | --- | --- |
| `restart --wave 3 -- kill …` on nine nodes under a supervisor, at about 20 requests a second | 1, 2, 3, 3 | 85 s, with 12 to 26 s a wave |
| `upgrade` in the same way, killed in its second wave, and resumed | 1, (2), 2, 2, 2, 2 | 21 s, then 95 s |
| `restart` with one of them dead; then `remove-node`, and `--resume` | 1, 2, 1; then 1, 1, 2 | 84 s with a 30 s time-out, then 38 s |
| `upgrade --wave 2` on six idle nodes under `up`, killed with two nodes stopped, and resumed | 1, (2), 2, 2, 1 | 47 s for the resumption |

The second and third shared a cluster, whose 2,941 checkouts and 2,941 calls passed their audit. No node answered 429 or 503 in those two. About 8% of requests got no answer, from a driver that ignores `/health`, sends once,
and reuses connections to stopped nodes. Nothing has run on separate machines.

### Letting dead nodes by, without spreading a bad build

The old rule, that every node be steady, also caught bad builds. Dropping it opened two holes.

- A node that a bad build has killed looks like any dead node, so a second run would pass it over and kill the next. A resumed run therefore repeats its unfinished wave first, whether those nodes answer or not.
- A build may die a minute after it starts. Stopping for any restarted node that fails would let one unrelated death stop 600 hosts. So one node, or a tenth, may fail. In the model, a build that lasts 20 s reaches seven nodes.

### Resuming

| option | verdict |
| --- | --- |
| Count a node as done if its process is younger than the roll | Not built. A node that merely crashed would miss the operator's command, and so its new jars. |
| Resume whenever a file of progress is found | Not built. A restart for new certificates would skip the nodes that an abandoned one had reached a month before. |
| **A file of progress, used only with `--resume`** | Chosen. |

At first the unfinished wave went through the planner like any other. An independent tester killed a peer of a node that an interrupted run had left stopped. The planner
then found that the shard could not spare that node, and so never started it. Such nodes are now started without the planner, after ten seconds of silence.

`upgrade --resume` refuses `--classpath`, since that may hold a mended build which the finished nodes lack.

## Status and the console

| option | verdict |
| --- | --- |
| Ask everybody, less often | Not built. It is still megabytes, and a death would show late. |
| Ask a page of nodes in turn, and add up in the browser | Not built. A rate needs two visits to each node, so the first total would take nearly a minute. |
| Have the directory's leader build the answer | Not built. Its loop serves customers too. |
| **Heartbeats carry bytes that the core never reads, and the directory's node adds them up off its loops** | Chosen. |

In `SummaryTest` a node's vitals take 505 bytes, and the summary of 1,000 nodes 2.8 KB. A refresh asks at most 33 nodes at any size. A cluster of up to 24 nodes makes no vitals, so it
pays nothing, and its status never needs the directory. The price is two ways to get the totals. Tests lower the page's size to cover the second with three processes.

## Routes

A node answers with a digest of its routes, and leaves them out if the client has that digest. Nine real nodes had the same one 3 s after a roll. They differ during one, and a node may keep an old belief
about a shard that it never calls, while a client asks each node in turn. So a client also waits a second for each 100 shards that it has fetched: at 1,800 shards, at most one map in 19 s.
