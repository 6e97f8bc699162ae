# The final check

The promises of 0.1.0 were listed, and checked from outside on the final code, **16920f1**.

**No promise about safety was broken. Two of 240,000 seeds failed `EVERYTHING_ENDS`, and some gaps in service were over 2 s.**

Everything ran on AMD EPYC virtual machines, whose speeds can differ by a factor of two. Each figure is one run.

## What failed

**Seed 1330502828: one wrong clock made a call wait for an operator a day early.** One node was down, and another's clock was a day slow.
A call's first attempt was dated by that clock, and failed. When the clock was put right 59 ms later, the call seemed a day old, past nine
tenths of its service's `keyLifetime`. It was listed as stalled and never repeated, and nothing in that seed resolves it.
`Calls.keyMayExpire` errs this way on purpose, so nothing is lost or done twice. But it is an exception to "a wrong clock can only lengthen"
a lifetime, and work that ends only by `skald resolve`. With the default lifetime it takes an error of 21.6 hours.

**Seed 1330580367: the simulation ran out of patience.** A checkpoint began on a disk that was 512 times slower, and was given 58.7 s, which
healing does not shorten. The check allows 60 s for replicas to come to rest, and the next checkpoint fell just outside that. In a copy that waits
longer, the audit passes. This is the simulation's fault, not the runtime's.

**Gaps over 2 s, with a majority in touch,** all on [separate machines](#on-separate-machines). Their causes were not traced.

| when | longest gap |
| --- | --- |
| Power loss on one node, while another's clock was 26 hours fast | 2.02 s |
| 14 s after a restarted node was healthy, as a slow clock was put right | 2.4 s |
| Overload, with no fault | 6.9 s |
| Overload, and power loss on one node | 14.1 s |

A gap includes refusals and any wait in the driver, so those in overload don't time an election.

**Targets missed,** with three nodes of 1 GiB and the driver sharing 8 cores, which is less than the targets assume:

| scenario | miss |
| --- | --- |
| `brown-out --scale 0.2` | From 30 s after the recovery the p99 was 112 ms, against 21. It was not yet within 100 ms for good when the run ended. |
| `nine-oclock --scale 0.1`, calm | Checkouts' p99 was 126 ms, against 100. |
| The same, with the cluster down | 94.6% of the checkouts after it finished, against 99%, so the p99 was missed too. Of those sent while it was down, none was accepted and then dropped. |

Lesser findings:

- **After power loss on all nodes, service took 18 s to return, and 24 s in a burst.** The nodes listened after 6 to 10 s, but one did not answer
  `/health` within 1.5 s until 35 s had passed. Clients' TLS handshakes are a guess at the cause. In overload, single checks went unanswered too.
- A node that was cut from both peers answered `/health` with 200 for 3.2 to 3.4 s. The 2.5 s seem to run from when it gives up its leaders.
- Around each of the three partitions that isolated a node, checkouts' p99 was 34 s, though no gap was over 1 s.
- While one node was down and another 26 hours fast, reminders recorded a time 26 hours ahead, [as documented](../docs/promises.md#when-a-shard-serves).

## The runs

| name | run | result |
| --- | --- | --- |
| seeds | 240,000 fresh seeds: 60,000 from each of 1330449218, 1330549218, 1330649218 and 1330749218, at 63 to 68 ms of CPU each | Two failed, above. |
| machines | Three runs of `verify drive` and `check`, [below](#on-separate-machines) | Every promise held. |
| verify | `skald verify` with all 11 faults, seed 747274544: 53,157 checkouts | Every promise held. With a majority in touch, the longest gap was 1.1 s. |
| grow | `bench grow --nodes 12`, seed 749902374: from 9 to 36 shards, with a kill, a pause and a rebuild | Every promise held. The longest gap was 1.3 s. |
| driver | The separately written driver: bad disks and late steps in full; reminders, a flash sale and six runs of a host's death at 0.3 of their size | All passed. |
| limit | `bench host-death --scale 0.1 --backlog charges --patient --provider-limit 900`, seed 894198125 | Every target met. |
| brown-out | `bench brown-out --scale 0.2`, seed 282472137 | Every promise held. Its p99 missed. |
| nine | `bench nine-oclock --scale 0.1`, seed 625839596 | Every promise held. Three targets missed. |
| probe | 24 checks on a throwaway application, with real processes on one machine. It is not in the repository. | All passed, one after a correction. |

That one timed an interval from the end of the handler that set it, and found it up to 92 ms early. Timed from the client's request,
in a second run, no occurrence was early. There the handler ended 53 ms after the request.

## Each promise, and what covered it

These are the promises of the design, the README and the manual. The seeds check [the seven main ones](../docs/promises.md) too.
The table names what checked each from outside.

| promise | covered by |
| --- | --- |
| An acknowledged write or start survives the loss of a node, and of all power | machines (the only check of syncing), verify, grow, driver |
| Sagas end all-applied or all-compensated; money and stock are conserved | machines, verify, grow, driver |
| An end is final, and its effects are visible | machines, verify, probe |
| Undos run in reverse, also when a saga and its object share a key | probe: 12,184 sagas through kills, a pause, an empty disk, splits, `restart`, `add-node` and `remove-node` |
| One decision between finishing and undoing | probe: 500 cancels, each racing a signal; 22 won |
| A failing undo stalls, is listed, and is never skipped | probe, across kills |
| Steps, events and keyed calls take effect once; another body gets 409 | machines, verify, driver (late steps), probe |
| Each sender's order, and a batch's | machines, verify, driver |
| Reads are linearizable through any node | machines, verify, driver |
| 4xx and 500 change nothing | machines and verify for 429; probe for 422 and 500, with the turn's messages and schedules |
| Accepted work is never dropped, in overload too | machines, brown-out, nine |
| Schedules fire once and never early | verify, driver, nine; probe for an interval, and a cron in another time zone |
| One wrong clock fires no schedule, and expires no client's key | machines: 200 reminders due in two hours, and 200 keys, outlasted a clock 26 hours fast |
| No deadline or client's key expires early | probe, each across a kill: a 5 s time-out took 5.1 s, and a key kept for 30 s lasted 30.1 s |
| An undo never finds its object deleted | probe: 10,418 deletions racing those sagas, with every account exact |
| A deletion waits: 429 for a client, a retry for a schedule, and a refusal for an early step | probe; the 429 across a failover and a restart of all nodes |
| Undos that delete in opposite orders end | probe: 100 pairs |
| A deletion takes the collections, schedules and journal, from an old cursor too | probe |
| Stored JSON keeps zones, offsets, enums and exact numbers; a hidden field fails the turn | probe, across a restart of all nodes. A state with records as a map's keys was refused at start-up. |
| Migrations run; an older build drops no field; a saga keeps its plan's version | probe, through three rolling restarts |
| An outside call keeps one key, the default one too | machines, verify; probe: 451 attempts of 150 calls, each with a new body, across a kill |
| A second request without a key is not sent | probe |
| An unknown call stops at nine tenths of `keyLifetime`, until `resolve` | probe: 17.7 s of 20, across a kill. **Sooner with a wrong clock**, above. |
| A service's `perSecond` and `inFlight` hold for the cluster | limit: 877 of 900 a second; probe: 5 of 5, with no fault |
| Slow start: at most 1.5 times the normal rate | driver: 1.33 to 1.39 in the six runs of a host's death; brown-out: 1.44; nine: 1.40 after all nodes restart |
| `Retry-After` and the retry budget are obeyed; an overdue saga holds no stock | brown-out |
| Another leader within 2 s | verify, grow, driver; machines, **but for the gaps above** |
| A cut between two nodes is routed around | machines, verify |
| `/health` stays 200 through an election and such a cut; `/health/steady` does not | machines: 200 and 503 on both nodes for the 12 s; probe |
| An empty or old disk catches up before it counts | machines, verify (`short-history` too), driver |
| With one node down, a restarted one waits until `assume-lost`, which is refused for a live node | probe: none of 100 writes succeeded before, and all within 3.4 s after |
| Damaged files are replaced from peers; a full disk only delays | probe: flipped bits in 12 files of one node; machines |
| A backup restores at another path, with its keys and running sagas | probe |
| Promises hold through moves, splits and rebuilding | grow, probe |
| A listing has each row once across splits; a journal is numbered without gaps | probe: 1,500 sagas, with four splits between pages |
| A failing event parks in order, and blocks no other sender | probe, across kills |
| A hung handler costs one thread, and its quarantine lasts until `retry` | probe, across a kill |
| A handler that fills the heap is stopped | probe: eight of eight, on nodes of 1 GiB, and none halted |
| Limits on bodies, keys, nesting, batches, state and effects; tokens; `Skald-After`; a readable private key is refused | probe |
| Memory stays within its setting | machines: a peak of 3,211 MiB of 4,096, after the overload; limit, brown-out and nine: 805 of 1,024 |

**Not checked from outside here:** speed and scale; the bad days at full size; `assume-lost` during a move; daylight saving; a log that can't be
written; the other limits of size and queues; placement by zone; the directory being down; moves and splits across machines; one-node clusters;
the Java client's order and retries; replacing tokens and certificates; the console, metrics and traces. The simulation or the tests cover most of these.

## On separate machines

Three nodes, each with 4 GiB and three loops on its own machine of 4 cores, with TLS. A fourth machine, of 8 cores, ran the clients and a
provider with a median of 50 ms and 3.5% errors. All clients sent the mixed load, which has four events for each checkout. Power loss drops what
was not synced. No check compared two machines' clocks, so here a reminder that was only a little early would not have shown.

| run | checkouts | refused | accepted, but counted as misses | events | reminders |
| --- | --- | --- | --- | --- | --- |
| Faults | 616,620 | 5,289 | 32 | 2.5 million | 61,595 |
| Overload and slowness | 1,065,336 | 137,300 | 42 | 4.3 million | 106,364 |
| Power loss in a burst | 244,917 | 33,531 | 14 | 1.0 million | 24,466 |

Every accepted checkout ended, and the audits read back everything.

**Faults,** under 1,500 checkouts/s for 410 s:

| fault | longest gap |
| --- | --- |
| None, in the first seconds of load | 1.7 s |
| Power loss on one node | 1.1 s |
| Cut off from its peers; it can't be heard; it can't hear | 1.0 s; 0.9 s; 0.9 s |
| Two nodes cut from each other for 12 s | under 0.5 s |
| Paused for 7 s, and for 12 s | 0.9 s |
| Power loss on all, started 2 s later | 17.8 s |
| One clock 26 hours fast, and another node loses power | 2.02 s |
| One clock ten minutes slow, and another node loses power | 0.9 s; 2.4 s once it was back |
| Power loss, and back with an empty disk | 1.9 s |
| Power loss, and back with an old copy of its disk | 1.1 s; 1.3 s once it was back |

**Overload and slowness,** over a steady 500 checkouts/s:

| period | result |
| --- | --- |
| 16,000 more a second for 50 s, with power loss on one node | Much was refused, and reminders were up to 55 s late. The p99 was normal again 20 s after the load fell. |
| A round trip of 30 ms between nodes, and 5,000 more a second for 12 s | The steady p99 rose from 0.6 to 2.8 s, and fell back after the burst. No gap was over 0.6 s. |
| Every disk held to 400 operations a second, and the same burst | From 0.5 to 1.5 s, and back. No gap was over 0.5 s. |

So no queue stood for good once commits were slow.

**Power loss in a burst.** With those slow disks and 6,500 checkouts/s, all nodes lost power. The gap was 23.6 s. Later one disk was full for 25 s.
Its checkpoints waited and went on by themselves, its log could still be written, and no gap was over 0.5 s.

## The earlier check

It was of 9f93b3a. No promise about safety was broken, and none of 140,200 seeds failed.

| it found | what became of it |
| --- | --- |
| After a host's death the provider got over 1.5 times its normal rate in 13 runs of 14, and up to 2.2 times on virtual machines | [Mended](calls-and-pacing.md#the-peak-that-no-failover-caused). The same workload now gave at most 1.39, with the nodes pinned to 2 cores or not. |
| Two nodes that were cut from each other both failed `/health`, and a restarted node's went 200, 503, 200 | [Mended](health.md). Neither was seen again. |
| `brown-out --scale 0.2` missed its p99 after the recovery, with 102 ms | Still missed, and the target is now stricter. |
| With one node down and a clock a day fast, reminders recorded a time a day ahead | Unchanged, and documented. |
