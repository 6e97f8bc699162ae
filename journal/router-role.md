# A router as a node in a role

## The problem

One host among 600 needed 59% of a core for work that costs 2% in bulk, because it wrote to hundreds of peers. A tier of routers bounds its links.
This entry is about all that surrounds that tier: what a router is to the directory, to operators and to clients, and how the gain is measured.

## A role, and not another program

| option | verdict |
| --- | --- |
| A separate proxy | It would need its own certificates, membership, upgrades and health, and the gateway needs the application's catalog anyway. Not built. |
| A node that is drained for good | It needs no new field. But `drain --undo` would fill it, it could not itself be drained, and peers could not tell it from a node in maintenance. Not built. |
| **A field on the node's record** | Chosen. Placement asks `takesReplicas()` where it asked for an active node. Every command then works on a router as it stands. |

The role never changes, so no state is half of each. Routers follow the founders in `[[nodes]]`, which leaves the cluster's identity and its first placement as they were.

A directory of 0.5.0 ignores an unknown key in a new node's description, and would have given the router replicas. So the command checks the format too, and not only the directory.
`cluster.json` has `"router"` only where it is true, since 0.5.0 reads that file strictly and must be able to roll back.

## What did not carry over from an ordinary node

| part | what went wrong on a router | what it does now |
| --- | --- | --- |
| Waves | It shares no shard, so one wave could take every router. | A tenth at most. They are chosen first, so they share the hosts' waves. |
| Removal | It holds nothing, so it was turned away at once, with its hosts still on it. | It waits out the 7 s for which an order lasts. |
| Warming up | A node judges the load by its log, and a router has none. | It asks up to three other routers how many requests they serve. |
| Memory | Two thirds of the heap and a quarter of the rest were for replicas. | Requests, frames and connections get about three times as much. That is reasoned, not measured. |
| Health | "Has opened its links" is never true of a drained router that restarts. | It is asked only of a router in service. |
| Backups | A restore would have made as many hosts as there were nodes. | Routers are not counted. |

In one rolling restart of three hosts and two routers, under 400 checkouts a second on four shared cores, no checkout took over a second while the routers restarted. Each took 14 s to warm up.
The hosts' own restarts in that run did delay checkouts, by up to 3 s.

## How clients find routers

A client sends its token only to addresses that it was given, so it can't be redirected. It can only choose among those.

- **Failing `/health` on hosts** would steer load balancers too. But readiness, `skald up` and the last resort when routers die all need that answer. Not built.
- **A flag in `/health`**, which all three clients already poll, took a few lines in each. Chosen. It marks the nodes that are not routers in service, so a drained router is left by the same rule.

At first the operator's commands followed the flag too. With every router lost, a long command would then have walked away from the directory's nodes, which are the only ones that can help. So a client that does no routing ignores it.

Only the Java client sends a request to its leader's router. The others would each need a copy of the key's hash and of the placements, for one hop. The verifier's Java client did not know that checkouts were placed
by prefix, and so had sent prefixed starts to the wrong leader.

## One host's share of 600

`skald bench share` gives twelve hosts a 600th of the peak each, 2.5 ms apart, and audits the run. It asks the nodes where each key lives, and picks keys so that no frame goes to a node that its sender replicates to.
The figure is a host's CPU without the compilers, plus 175 µs for each write, which is what the test machines' network takes.

These are from a 32-core AMD EPYC virtual machine, with two clusters side by side, each host pinned to one core, and data in memory. Each row is one run of 20 s, and every audit passed.

```sh
taskset -c 12-15 bin/skald bench share --cpus 0:1:2:3:4:5:6:7:8:9:10:11 --dir /dev/shm/share --warm-up 26 --seconds 20 --routers 3
```

| each host and second | CPU-ms | writes | share of a core | the routers add | checkouts' p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 330 | 1,576 | 61% | | 49, 78 |
| 3c03172a, no routers | 292 | 1,240 | 51% | | 65, 98 |
| Three routers | 222 | 511 | **31%** | 13% | 91, 135 |
| The same again | 236 | 509 | **33%** | 14% | 95, 142 |
| With starts sent to their leader's router | 187 | 509 | 28% | 13% | 82, 122 |
| With events in batches of 200 | 176 | 492 | 26% | 11% | 83, 125 |

The last two rows ran while the machine's cores waited for their host 40% as long as in the others. So their gains are upper bounds: routing a start can't save a host 40 ms, since it gets the same frames.

**The target of 20% is missed.** The first experiment had given 59% for 0.5.0, which this repeats, but 21% with routers. That experiment had three advantages:

- With routers it sent batches of 200 events over only twelve shards, so 17 events shared a commit. Among 600 they arrive one by one, as they do here.
- It always kept commits 8 ms apart, and 20 ms for events, and wrote 392 times a second. A real host spaces them only while it is short of CPU, and at a quarter of a core it seldom is.
- Its twelve nodes shared one JVM, whose code was compiled once, and whose caches they kept warm for each other.

**What stands in the way.** The writes alone are 9 points, so the CPU would have to halve. On an earlier build and a crowded machine, a host's loop took 216 ms in 1,000 wake-ups a second, the log's writer 27, and the watchdog 15 in 470.
The cost is in the number of rounds, and not in the turns. Fewer rounds mean longer waits, for which the p99 has about 100 ms of room here.

**A wrong guess.** Twelve hosts on four cores gave 23% with no routers, which looked like a success. The cores were saturated, so everything was batched, and the median wait was 7 s. That is why the benchmark also scores the p99.

## Faults

The history checker aims its faults at routers in three scenarios, and one seed of each held every promise. With each of 14 faults alone, the longest gap in service was 0.4 to 1.0 s, and the worst was a pause.
