# The final check

The promises of 0.1.0 were listed, and checked from outside on the final code, **9f93b3a**. Runs marked † are of a670e27, which
differs in one constant of the pacer.

**No promise about safety was broken. The limit on a provider's load after a failover was, in 13 runs of 14.**

## What failed

**The provider got more than 1.5 times its normal rate.** It has [since been mended](calls-and-pacing.md#the-peak-that-no-failover-caused). The separately written driver sent 900 checkouts/s to
a provider with a median of 500 ms, and killed two nodes in turn. Each node had 1 GiB and two loops. The load's seed was the same throughout.

| where | the provider's busiest second, over normal |
| --- | --- |
| Nodes and driver on 6 cores of a busy machine † | 1.52 |
| The same, with the pacer's ceiling lowered from 1.46 to 1.41 | 1.56 |
| The same, on each of six idle virtual machines | 1.42, 1.62, 1.73, 1.84, 2.09, 2.19 |
| Those machines, with 2 cores for each node and 2 for the driver | just over 1.50, 1.71, 1.79, 2.05, 2.12, 2.23 |

So neither the ceiling nor a noisy neighbour explains it. The cause was not found. One guess is that a shard that sees no change of
leader is not paced, and passes on the burst that follows a stall. Every audit passed, and no gap was over 0.92 s.
A separate run with logging added gave 1.29.

Lesser findings:

- `bench brown-out --scale 0.2` †, on 6 cores of a busy machine, **missed its p99 after the recovery**: 102 ms against 100.
  It was within 100 ms for good after 37 s, against 35. This is open too.
- While two nodes were cut from each other, **both answered `/health` with 503**, for the whole 12 s. They went on serving, but a
  load balancer would have sent everything to the third.
- After one restart, a node's `/health` went 200, 503, 200 within 3 s. Another node's clock was ten minutes slow at the time.
- While one node was down and another a day fast, reminders fired on time but recorded a time a day ahead,
  [as before](separate-machines.md).

## The runs

| name | run | result |
| --- | --- | --- |
| seeds | 100,200 fresh seeds on six machines: 16,700 from each of 1517800000, 1517900000, and so on. 40,000 more from 1104330000, and 10,000 † from 723230000. | None failed. |
| machines | `verify drive` and `check` on separate machines, [below](#on-separate-machines) | Every promise held. |
| verify | `skald verify` with all 11 faults, at 500 checkouts/s. Seeds 20385392 and 589872230 †. | Every promise held. With a majority in touch, the longest gap was 1.1 s. |
| grow † | `bench grow --nodes 12`: from 9 to 36 shards, with a kill, a pause and a rebuild. Seed 870092096. | Every promise held. The longest gap was 0.9 s. |
| driver † | The separately written driver: bad disks and late steps in full; reminders, a flash sale and a host's death at 0.3 of their size | No promise broken. Only the host's death missed a target. |
| limit † | `bench host-death --scale 0.1 --backlog charges --patient --provider-limit 900` | Every target met. The provider's peak was 871/s. |
| brown-out † | `bench brown-out --scale 0.2` | Every promise held. One target missed. |
| probe | 15 checks on a throwaway application, with real processes, on both commits. It is not in the repository. | All passed. |

## Each promise, and what covered it

The seeds check each of [the seven promises](../docs/promises.md) too. The table names what checked them from outside.

| promise | covered by |
| --- | --- |
| An acknowledged write or start survives the loss of a node, and of all power | machines (the only check of syncing), verify, grow, driver |
| Sagas end all-applied or all-compensated; money and stock are conserved | machines, verify, grow, driver |
| The same when a saga and its object share a key, and undos run in reverse | probe: 3,659 sagas through kills, a pause and splits |
| An end is final, and its effects are visible | machines, verify, probe |
| One decision between finishing and undoing | probe: 498 cancels, each racing a signal |
| A failing undo stalls, is listed, and is never skipped | probe, across a kill |
| Steps, events and keyed calls take effect once; an outside call keeps one key | machines, verify, driver (late steps) |
| Each sender's order, and a batch's | machines, verify, driver; probe for an object's events to itself |
| Schedules fire once and never early, with one wrong clock too | machines, verify, driver; probe for intervals |
| No deadline or key expires early | probe: a 5 s time-out took 5.2 s across a kill, and a key kept for 240 s lasted 240.6 s. Clocks were right. |
| Reads are linearizable through any node | machines, verify, driver |
| 4xx and 500 change nothing | machines and verify for 429; probe for 422 and 500, with the turn's messages and schedules |
| Another leader within 2 s | machines, verify, grow, driver |
| An empty or old disk catches up before it counts | machines, verify (`short-history` too), driver |
| With one node down, a restarted one waits until `assume-lost` | probe |
| A cut between two nodes is routed around | machines, verify (`bridge`) |
| Promises hold through moves, splits and rebuilding | grow; probe for splits, `add-node`, `remove-node` and `restart` |
| A listing has each row once across splits | probe: 1,500 sagas, with five splits between pages |
| A journal has each turn, numbered without gaps | probe |
| A failing event parks in order, and blocks no other sender | probe, across a kill |
| A hung handler costs one thread, and its quarantine lasts until `retry` | probe, across a kill |
| Limits on bodies, keys, nesting and batches; tokens; `Skald-After` | probe |
| A service's `perSecond` holds for the cluster | limit |
| Slow start: never 1.5 times the normal rate | **Broken**, above. It held in brown-out (1.34 during, 1.49 after) and the driver's late steps (1.21). |
| `Retry-After` is obeyed; an overdue saga holds no stock | brown-out |
| Memory stays within its setting | limit and brown-out: at most 734 MiB of 1,024, with little data |
| Accepted work is never dropped | brown-out, verify |

**Not checked from outside here:** full disks and flipped bits; cron and time zones; a service's `inFlight` and `keyLifetime`;
callbacks, collections and deletion; migrations and plans' versions; a handler that fills the heap; the other limits of size and
queues; placement by zone; the directory being down; backups; moves and splits across machines. The simulation or the tests cover
most of these. Speed was not measured.

## On separate machines

Three nodes, each with 4 GiB and three loops on its own 8-core virtual machine, with TLS. A fourth machine ran two clients, and a
provider with a median of 50 ms and 3.5% errors. The mixed load ran at 1,500 checkouts/s for 290 s. Power loss drops what was not
synced. Clients read each reminder just before it was due by their own clock.

Every promise held over 435,251 checkouts, 1.75 million events and 43,439 reminders. 960 checkouts were refused, and 15 were
accepted but counted as misses.

| fault | longest gap |
| --- | --- |
| None, in the first second of load | 1.3 s |
| Power loss on one node | 0.9 s |
| Cut off from its peers; it can't be heard | 0.9 s; 0.9 s |
| Two nodes cut from each other for 12 s | under 0.7 s |
| Paused for 7 s | 0.9 s |
| Power loss on all, started 2 s later | 10.2 s |
| One clock a day fast, and another node loses power | 0.9 s |
| One clock ten minutes slow, and another node loses power | 0.9 s |
| Power loss, and back with an empty disk | 0.9 s |
| Power loss, and back with an old copy of its disk | 0.9 s |

In a sample of 3,683 reminders, the latest were 10 s late: after the loss of all power, and while the only two live clocks disagreed.
