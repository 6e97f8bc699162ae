# The final check

## 0.2.0

The promises were checked from outside on **33b7a89f**, with real processes on one machine. Later commits were not checked, unless this section names them.

**No promise about safety was broken. The limit on what a service sees after a host's death [is not kept](#the-surge-after-a-hosts-death) when the service was slow just before. Many targets for time were missed.**

The machine had 32 cores and a load average of 70 to 180, so these runs say little about speed, and the misses can't be put down to either the code or the crowding. Each was run once.
The [sweep of seeds and planted bugs](seed-sweep.md) is not part of this check.

| run | size | audit | missed |
| --- | --- | --- | --- |
| `skald verify`, all 11 faults, seed 791664646 | 44,953 checkouts | Passed | Six of nine gaps passed 2 s. The longest was 7.6 s. |
| The same on 5 nodes, seed 319188769 | 33,567 | Passed | Five of nine. The longest was 8.3 s. |
| The separately written driver: `bad-disks` at scale 0.4 | 7,598 | Passed | |
| `host-death` at 0.15 | 16,731 | Passed | |
| `late-steps` at 0.5 | 9,207 | Passed | |
| `dead-then-restart` at 0.2 | 20,790 | Passed | A gap of 9.3 s against 6, and a p99 of 184 ms against 100. |
| `power-cut` at 0.05 | 14,831 | Passed | A gap of 8.8 s against 7, and a p99 of 16.7 s afterwards. |
| `slow-host` at 0.03 | 19,324 | Passed | A p99 of 1.2 s after the host recovered, and a provider's peak of 1.68 against 1.5. |
| The probe, through kills, pauses, a split, empty and old disks, and two nodes down at once | 19,642 sagas | Passed | |
| The probe, with a declared limit, through splits, `add-node`, `remove-node` and `upgrade` | 17,894 sagas | Passed | |
| The probe, with a retention of 20 s, through kills, pauses, a split, and empty and old disks | 10,505 repeats of keys, and as many of sagas | Passed | |

Gaps with no target were up to 23 s after `kill-all`, and 37 s around `short-history`. Earlier, at 0.1.0's side and with the same seed, `short-history` took 17 to 28 s, against 0.1.0's 19 to 24.

### Each promise, and what covered it

The probe is a throwaway application and driver that use only the public API and the Java client, with sagas started on its stream. It is not in the repository. Its service fails, loses replies,
and rejects some repeats without looking at their keys. With the bugs `no-inbox-check` and `new-key-for-retry` planted, it reported both.

| promise | covered by |
| --- | --- |
| Nothing acknowledged is lost; sagas end one way; money is conserved; nothing applies twice; senders' order; linearizable reads; refusals change nothing | All but the run with a short retention |
| An end is final, and its effects and result are visible at once, in collections too | verify, probe |
| A cancel that got 200 undoes the saga, and one that got 409 does not. A signal that got 200 is not lost to a time-out. | probe, with cancels racing signals, and signals racing time-outs |
| A handler's start, signal, cancel and action each call back once, with the true outcome | probe: 42,226 callbacks and schedules |
| Schedules fire once, never early, and not after a cancel | verify, the separate driver, probe |
| A call keeps its key and its body, and a plain refusal after doubt settles nothing | probe, whose actions build a new body at each attempt |
| The Java client keeps each object's order through retries | probe: 196,388 pipelined events, each forwarded twice |
| A backup is one cut, with all that was answered before it, also when a node dies meanwhile | probe: two restores, audited in full |
| A restored cluster makes no call until released, even across a kill, and repeated purchases keep their keys | probe |
| Keys last their retention, an expired one never returns, and a saga's id used again gets new keys | probe: 1,756 lives of keys, and 1,698 of ids |
| 0.1.0's data opens whole | On 1d5acfc3: all nodes of 0.1.0 were killed under load and upgraded. The audit of 18,181 checkouts passed. |
| A brown-out stays within 1.5 times the normal rate, and obeys `Retry-After` | On 545add7b: `bench brown-out --scale 0.2` met every target, with peaks of 1.41 and 1.48. |

**Not checked from outside:** syncing and power loss, wrong clocks, damaged or full disks, separate machines, more than five nodes, speed, deletion and erasure, migrations, cron, handlers that hang,
scoped tokens, the feed of changes, and whether a declared limit is kept. The simulation or the tests cover most of these.

**One false alarm.** The probe first timed a key's life from its own request, and saw one end after 18.3 s. A copy of an earlier request, held up in a paused node, can renew an expired key before that.
Timed by the handler's own stamps, no key ended early, and four such renewals were seen in one run.

### The surge after a host's death

On 545add7b, at a load average of about 30, `bench host-death --scale 0.1` (seed 175594776) passed its audit and missed these targets:

| backlog | measure | seen | target | 0.1.0 |
| --- | --- | --- | --- | --- |
| charges | The provider's peak over normal | 3.36 | 1.5 | 1.37 to 1.40 |
| | Its accepted sagas that missed their deadline | 64% | 1% | 27% |
| | Refunds, of the charges | 5.5% | 2% | 9.3% |
| steps | The provider's peak over normal | 2.21 | 1.5 | Not compared |
| | The p99, 10 s after the drain | 18.9 ms | 18.6 | Not compared |

The first peak came in the two seconds after the kill, which is also when the provider recovers. We found one way for that to happen. A leader remembers whom it refused only in memory, and its successor started slowly only in proportion to the time without a leader. After a quick failover,
refused clients therefore came back as new demand. Since e66a91a0, a leader that is refusing saves a slow start for its successor, for as long as it would have remembered them.

The simulation reproduced this only once the shard committed something just before the crash: a shard that refuses everything seems to have been idle, and gets a long slow start anyway.
The peak was then 2,097 calls a second against a limit of 499, and is within the limit with the change.

**That was not the benchmark's cause, or not its only one.** With the change and the same seed, its backlog of charges passed the audit, but the peak was 3.60, 52% missed their deadline, refunds were 6.3%,
and the p99 after the drain was 51 ms against 17. Calls had fallen to none before the kill, and were at about 1.4 times normal from two seconds after it. Neither peak, nor the missed deadlines, has been traced.
A service that can't take such a second needs a declared limit.

### Tests that changed since 0.1.0

The changes to existing tests were read, and 0.1.0's `PacingTest` was run as it was against the new code. It first failed 8 of 32 cases, and after [the cache of refused sagas](one-budget-for-calls.md), two.

| test | finding |
| --- | --- |
| `PacingTest` | Those six cases are as strict again. Two stay weaker, as the changelog says: higher demand beside a backlog, or beyond 10 s after an outage, is served in full. The old cases see 733 and 864 calls a second against 499. |
| `StoreContract` | It had stopped scanning rows that expire. The scans are back, and pass. Rows may now stay for one more window after they expire. |
| `HealthTest` | Weaker by design in one case: a restarted node with a map must fail `/health` for 2.5 s, not 10, while one of its replicas is missing. It must still not call itself whole. |
| `PacerTest`, `ConsensusTest`, `GridTest`, and the grid's cases in `RelayTest` | They went with their mechanisms. The bound on failed retries has a new test. No test bounds an idle node's links to its grid neighbours any more, since there is no grid. |
| JSON's `CodecTest` | Stricter: a field that is missing from a list's item is now an error, and not zero. |
| The other replication tests, `OverloadTest`, `MovingTest`, `GrowthTest`, `HttpCallerTest`, `DeployTest`, and the benchmarks' limits | As strict, or stricter. |

## 0.1.0

The promises of 0.1.0 were listed, and checked from outside on **8d7e826**. The next change to the runtime, **4cd01dd**, to the order of calls, had
[a shorter check](#the-shorter-check-of-4cd01dd) on one machine: a reading, 100,000 fresh seeds, `skald verify` and two runs of `host-death`. Nothing later was checked.
Results are of 8d7e826, unless they name another commit, or are under that heading or [the earlier checks](#the-earlier-checks).

**On 8d7e826, no promise about safety was broken, none of 120,000 fresh seeds failed, and all 33 planted bugs were caught. But in a grid, a node that was left with one link
kept shards that no other node could reach. Service took up to 31 s to return after power loss on all nodes, and three benchmarks missed targets.**
On 4cd01dd, no such promise was broken and no seed failed, but two of the three runs missed targets.

Everything ran on AMD EPYC virtual machines, whose speeds can differ by a factor of two. Each figure is one run. A gap in service includes refusals and any wait in the driver.

### What failed

**In a grid, a node with one link left keeps shards that nobody else can reach.** Among [14 nodes](#a-grid-of-14-machines), one was cut for 40 s from all but a peer
that shared two of its shards, but neither its row nor its column. For that time, 2 of the 64 probe objects could be read through that node alone, and the other 62 through each of the rest.
Events' p99 was 43 s, a reminder was 41 s late, and 1,388 checkouts took over 20 s. It ended when the network healed. By the code, the node goes on leading with that peer's votes, while a
detour is sought only among neighbours in the grid. The [promise](../docs/promises.md#when-a-shard-serves) that messages go through a third node did not hold here. The gap in service, 1.4 s, hides this, because the driver tries every node.

**After [power loss on all nodes](#after-power-loss-on-all-nodes), the gap was 19.9 s, and 31.0 s in a second run.** Gaps of 2.1 and 4.3 s followed at once. On 9037975 it was 19.3 and 18.2 s.
The second run here had 13 shards, and came after overload on the same disks, so the two are not alike.

**In [overload](#on-separate-machines), gaps were up to 9.0 s with no fault, and 19.6 s when a node lost power.** On d469391 they were 3.4 and 18.1 s. For 38 s after the power loss, a node that had no fault did not
answer `/health` within 1.5 s, and the other's answers later came and went for 16 s. Reminders were up to 59 s late.

**Three benchmarks missed targets,** with the nodes and the driver sharing 8 cores, which is less than the targets assume. Each was then run on 9037975, with the same seed on the same machine, and missed them too.

| run | measure | 8d7e826 | 9037975 | target |
| --- | --- | --- | --- | --- |
| host-death | Sagas of the backlog of charges that missed their deadline | 864 of 3,144 | 829 of 3,331 | 1% |
| | Other sagas that missed theirs | 1,041 | 861 | 344; 267 |
| | Refunds, of the charges meanwhile | 9.3% | 8.7% | 2% |
| brown-out | The p99 from 30 s after the recovery | 97 ms | 215 ms | 31; 39 ms |
| | Back within 100 ms for good | after 34 s | not within the run | 30 s |
| verify, 5 nodes | Gaps with a deaf and a mute node, in the first 20 s of load | 9.3 s; 5.1 s | 5.0 s; 3.0 s | 2 s |
| | The gap at a restart | 3.1 s | 3.1 s | 2 s |

Brown-out was compared on a second machine. Its first run on 8d7e826 gave 231 ms against 34, and 33 s.

**Other gaps passed 2 s.** One of 2.5 s came in the first seconds of load on new nodes, and one of 2.1 s on the grid. Growing to 24 nodes on 8 cores gave 2.3 and 8.7 s. The grid, whose single cores were
full, gave up to 3.7 s around a rebuild and a partition, and 3.5 s as a node took its share back. How much of any gap was an election was not measured.

**Up to 48 checkouts took 35 s at a power loss on one node,** in six of seven outside overload. That is how long the client waits on a silent connection.

### What was mended

| found on an earlier commit | on 8d7e826 |
| --- | --- |
| The provider counted 901 calls in a second, against a limit of 900 | 849 with the same seed, and 854 with a fresh one. Both met their p99 too. |
| With one node down, a fast clock and a provider that fails at times, checkouts' p99 was 66 s | 1.8 s, and no call was left stalled. |
| Seed 1330502828 failed `EVERYTHING_ENDS` | It passes. A seed means the same run only on the same code, so this alone proves little. |
| Around a partition of 3 s, checkouts' p99 was once 21 s | 3.2 to 3.4 s in three such partitions, and none took over 5 s. It had not recurred on 9037975 either. |

### The runs

| name | run | result |
| --- | --- | --- |
| seeds | 120,000 fresh seeds from 1232278120, at 67 to 89 ms of CPU each | None failed. |
| planted | Each patch in `simulation/planted`, compiled over the same build, with seeds from 1 | All 33 were caught, 29 of them by seed 720. The last was `split-parent-not-held`, at 14,414 of the 20,000 allowed. Without a patch, seeds 1 to 15,000 pass. |
| machines | Three runs of `verify drive` and `check`, [below](#on-separate-machines) | Every audit passed. |
| grid | The same on [14 machines](#a-grid-of-14-machines) | The audit passed. Some shards were out of reach for 40 s. |
| verify | `skald verify` with all 11 faults, seed 916211866: 62,227 checkouts | The audit passed. With a majority in touch, the longest gap was 1.7 s. |
| | The same with `--nodes 5`, seed 339060138: 97,121 checkouts | The audit passed. Three gaps missed. |
| grow | `bench grow --nodes 12`, seed 413802442: from 9 to 36 shards, with a kill, a pause and a rebuild | The audit passed. The longest gap was 0.9 s. |
| | `--nodes 24`, seed 387213525: to 72 shards, with an empty disk too | The audit passed, and 99.7% of checkouts finished. |
| limit | `bench host-death --scale 0.1 --backlog charges --patient --provider-limit 900`, seeds 45973384 and 895843328 | The audits passed, and every target was met. |
| host-death | `bench host-death --scale 0.1`, seed 609803164 | The audit passed. Deadlines and refunds missed. |
| brown-out | `bench brown-out --scale 0.2`, seed 341136519, twice | The audits passed. The p99 missed. |
| probe | 27 checks on a throwaway application, with real processes on one machine. It is not in the repository. | All passed. |

### Each promise, and what covered it

These are the promises of the design, the README and the manual. The seeds check [the seven main ones](../docs/promises.md) too.
The table names what checked each from outside.

| promise | covered by |
| --- | --- |
| An acknowledged write or start survives the loss of a node, and of all power | machines and grid (the only checks of syncing), verify, grow |
| Sagas end all-applied or all-compensated; money and stock are conserved | machines, grid, verify, grow |
| An end is final, and its effects are visible | machines, verify, probe |
| Undos run in reverse, also when a saga and its object share a key | probe: 10,872 sagas through kills, a pause, an empty disk, splits, `restart`, `add-node` and `remove-node` |
| One decision between finishing and undoing | probe: 500 cancels, each racing a signal; 55 won |
| A failing undo stalls, is listed, and is never skipped | probe, across kills |
| Steps, events and keyed calls take effect once; another body gets 409 | machines, grid, verify, grow, probe |
| Each sender's order, and a batch's | machines, grid, verify, grow |
| Reads are linearizable through any node | machines, grid, verify, grow |
| 4xx and 500 change nothing | machines and verify for 429; probe for 422 and 500, with the turn's messages and schedules |
| Accepted work is never dropped, in overload too | machines, overload run included; brown-out |
| Schedules fire once and never early | verify; probe for an interval, and a cron in another time zone |
| One wrong clock fires no schedule, and expires no client's key | machines, first run: 200 reminders due in two hours, and 200 keys, outlasted a clock 26 hours fast |
| No deadline or client's key expires early | probe, each across a kill: a 5 s time-out took 5.08 s, and a key kept for 30 s lasted 30.1 s |
| An undo never finds its object deleted | probe: 9,450 deletions racing those sagas, with every account exact |
| A deletion waits: 429 for a client, a retry for a schedule, and a refusal for an early step | probe; the 429 across a failover and a restart of all nodes |
| Undos that delete in opposite orders end | probe: 100 pairs |
| A deletion takes the collections, schedules and journal, from an old cursor too | probe |
| Stored JSON keeps zones, offsets, enums and exact numbers; a hidden field fails the turn | probe, across a restart of all nodes. |
| Migrations run; an older build drops no field; a saga keeps its plan's version | probe, through three rolling restarts |
| An outside call keeps one key, the default one too | machines, verify; probe: 450 attempts of 150 calls, each with a new body, across a kill |
| A second request without a key is not sent | probe |
| An unknown call stops at nine tenths of `keyLifetime`, until `resolve` | probe: 17.9 s of 20, across a kill. |
| Calls are still repeated while a shard's only two clocks disagree | machines, second run: a p99 of 1.8 s with a fast clock. With a slow one: seeds only. |
| A service's `perSecond` and `inFlight` hold for the cluster | limit: 849 and 854 a second against 900, as the provider counted; probe: 5 of 5 in flight, with no fault |
| Slow start: at most 1.5 times the normal rate | brown-out: at most 1.44; host-death: 1.37 and 1.40 |
| Starts that would miss their deadline are refused | host-death: **[27% of an accepted backlog missed it](#what-failed)** |
| `Retry-After` and the retry budget are obeyed; an overdue saga holds no stock | brown-out |
| Another leader within 2 s | machines, outside overload; verify and grow, on their smaller clusters. **[Longer gaps](#what-failed) on machines with no time to spare.** |
| A node that reaches no leader answers 503 after 4 s | machines; probe: 240 of 240 waits, with 3 and 6 loops, and none of 206 whose shards still served |
| A lost wait is sent again | machines: no checkout took over 5 s around three partitions of 3 s, or over 5.7 s around four of 8 s |
| A node that is cut off fails `/health` within about 3.5 s | probe: 3.2 s; machines: 3.4 s, three times |
| A cut between two nodes is routed around | machines, verify. **[Not in a grid, when a node is left with one link](#what-failed).** |
| `/health` stays 200 through an election and such a cut; `/health/steady` does not | machines: 200 and 503 on both nodes for the 12 s; probe |
| An empty or old disk catches up before it counts | machines, verify (`short-history` too) |
| With one node down, a restarted one waits until `assume-lost`, which is refused for a live node | probe: none of 100 writes succeeded before, and all within 3.3 s after |
| Damaged files are replaced from peers; a full disk only delays | probe: flipped bits in 12 files of one node. A full disk: only on 16920f1. |
| A backup restores at another path, with its keys and running sagas | probe |
| Promises hold through moves, splits and rebuilding | grid, grow, probe; machines, second run: four splits around a power loss |
| A dead node is rebuilt, and one that a peer hears is not | grid, with `rebuildAfter` at 20 s: the dead one from 22 s, and the other not in 40 s; grow |
| A listing has each row once across splits; a journal is numbered without gaps | probe: 1,500 sagas, with four splits between pages |
| A failing event parks in order, and blocks no other sender | probe, across kills |
| A hung handler costs one thread, and its quarantine lasts until `retry` | probe, across a kill |
| A handler that fills the heap is stopped | probe: eight of eight, on nodes of 1 GiB, and none halted |
| Limits on bodies, keys, nesting, batches, state and effects; tokens; `Skald-After`; a readable private key is refused | probe |
| Memory stays within its setting | limit, host-death and brown-out: at most 2,843 MiB of 4,096; machines: 2,907 since the last restart. In overload: only on d469391. |

**Checked only on d469391:** the separately written driver, with its bad disks, late steps and flash sale; memory in overload.

**Checked only on 16920f1:** slow networks, slow disks and a full disk on separate machines; power loss on all nodes in a burst; `nine-oclock`; the benchmarks on nodes of 1 GiB.

**Not checked from outside on any of them:** speed and scale; the bad days at full size; `assume-lost` during a move; daylight saving; a log that can't be
written; the other limits of size and queues; placement by zone; the directory being down for longer than a failover; adding nodes across machines; one-node clusters;
a leader's machine that sleeps; a service's limit across machines, or with delays on the way; the Java client's order and retries; replacing tokens and certificates; the console, metrics and traces.
The simulation or the tests cover most of these.

### On separate machines

Three nodes, each with 4 GiB and three loops on its own machine of 4 cores, with TLS. A fourth machine, of 8 cores, ran the clients and the
simulated provider. The clients sent the mixed load, which has four events for each checkout. Power loss drops what
was not synced. No check compared two machines' clocks, so here a reminder that was only a little early would not have shown. The runs shared one cluster, in this order.

| run | provider | checkouts | refused | accepted, but counted as misses | events | reminders |
| --- | --- | --- | --- | --- | --- | --- |
| First: 1,500 checkouts/s for 440 s | No delay or errors | 658,914 | 3,851 | 18 | 2.6 million | 66,217 |
| Overload: 500/s for 130 s, and 16,000 more for 50 s | The same | 866,740 | 210,323 | 69 | 3.5 million | 86,206 |
| Second: 1,500/s for 230 s | A median of 50 ms, and 3.5% errors | 345,546 | 12,002 | 44 | 1.4 million | 34,805 |

Every accepted checkout ended, and the audits read back everything.

**The first run.** The p99 is of the 10 s in which the fault began, and was mostly 0.08 to 0.2 s in calm periods.

| fault | longest gap | checkouts' p99 |
| --- | --- | --- |
| None, in the first seconds of load | 2.5 s | 4.7 s |
| Power loss on one node | 0.9 s; 1.6 s once it was back | 1.1 s |
| Cut off from its peers for 8 s | 0.9 s | 4.1 s |
| It can't be heard for 8 s; it can't hear | 0.9 s; 0.9 s | 4.1 s; 4.1 s |
| Two nodes cut from each other for 12 s | under 0.5 s | 0.9 s |
| Cut off for 3 s | 0.9 s | 3.3 s |
| Paused for 7 s; for 11 s, while its disk was copied | 0.9 s; 1.0 s | 7.1 s; 10.8 s |
| Power loss on all, started 2 s later | 19.9 s; then 2.1 s | Over 1% were misses. |
| One clock 26 hours fast, and another node loses power | 0.9 s; 1.5 s once it was back | 1.0 s |
| One clock ten minutes slow, and another node loses power | 1.2 s | 1.4 s |
| Power loss, and back with an empty disk | 0.9 s | 1.1 s |
| Power loss, and back with an old copy of its disk | 1.7 s | 1.6 s |

**Overload.** One node lost power halfway through the burst, and was started 5 s later. During the burst, 7,900 to 11,500 checkouts finished each second.
The p99 was under 0.2 s again 30 s after it. [The gaps](#what-failed) were long.

**The second run** made calls need retries.

| fault | longest gap | checkouts' p99 |
| --- | --- | --- |
| Cut off from its peers for 8 s | 1.0 s | 4.2 s |
| Cut off for 3 s, twice | 1.1 s; 0.9 s | 3.4 s; 3.2 s |
| Four splits, with power loss on one node a second after the second was ordered | 1.2 s | 1.3 s |
| One clock 26 hours fast, and another node without power for 20 s | 1.6 s | 1.8 s, and no more in the next 30 s |
| Power loss on all, started 2 s later | 31.0 s; then 4.3 s | Over 1% were misses. |

Both runs had a fast clock, and the latest reminder recorded a time 26 hours ahead, [as documented](../docs/promises.md#when-a-shard-serves).

#### A grid of 14 machines

Each node had one core, one loop, 1 GiB and only the quick compiler, so the waits say little about speed. `rebuildAfter` was 20 s. One client sent the mixed load at 400 checkouts/s
for 230 s, against the second run's provider. Of 92,110 checkouts, 477 were refused, and 304 were accepted but counted as misses. From 76 s on, 21 splits took the cluster from 42 shards to 63.

| at | fault | seen |
| --- | --- | --- |
| 21 s | A node is cut from all but one peer, for 40 s | It was shown as not alive, and was not rebuilt. [Some shards were out of reach](#what-failed). |
| 86 s | Power loss on the directory's leader | No gap over 1 s. |
| 116 s | A pause of 6 s | A gap of 1.2 s. |
| 136 s | Power loss on a node that stays down | Its 11 replicas were rebuilt between 158 and 167 s. |
| 159 s | Another can't be heard for 3 s | A gap of 3.7 s, which began with the rebuild. |
| 191 s | The dead node returns | It had 13 replicas by 220 s. Gaps of up to 3.5 s. |

#### After power loss on all nodes

This was traced on d469391 alone, where the gap was 24 and 28 s. **Writes succeed again after about 10 s. Then a crowd of new connections, and of retried
work, swamps nodes that are still compiling.** Each node's queue of connections to accept was full, at 4,096, within 2 s of listening, and stayed nearly so for 9 to 20 s.
The compilers took 1.0 to 1.5 of a node's 4 cores, and TLS handshakes were in 14 of 156 samples of the loops. The driver drops a probe's attempt after 1 s, and with it the
connection, which then joins the queue again. How much of the gap is that, and how much is 429s, was not measured.

### The shorter check of 4cd01dd

**Every audit passed, and none of 100,000 fresh seeds failed. Two of the three runs missed targets for time.**

The runs' nodes and drivers shared 10 cores with the seeds, and the first two runs also with each other. The seeds had a lower priority, except for the first 43 s of those two.
Steal time was 4.2 to 4.7%. Each run was made once, and none was repeated on 8d7e826, so **the misses can't be put down to either the change or the crowding.**

| run | held | missed |
| --- | --- | --- |
| `skald verify` with all 11 faults, seed 230604059: 87,542 checkouts, of which 20,404 were refused | The audit. Six of the nine gaps that have a target were within 2 s. | The gap was 10.3 s at a restart, 8 s into the load; 2.9 s with a deaf node; and 2.03 s with a mute one. |
| `bench host-death --scale 0.1 --backlog charges --patient --provider-limit 900`, seed 660563829 | The audit, and every target. The provider counted at most 866 calls in a second. A backlog of 31,661 drained in 85 s. | None, though the gap was 1,996 ms. |
| `bench host-death --scale 0.3 --backlog charges`, seed 640772721 | The audit. The provider saw at most 1.40 times its normal rate. Refunds were 0.88%. | A gap of 2.7 s. Deadlines: 110 of the backlog's 6,283 sagas, against 62, and 2,134 others, against 511. The fourfold bursts' p99 was 516 ms before the fault and 11.0 s after, against 100 ms. |
| Seeds: the first 20,000 to finish from 1468551619, and 80,000 from 1468572619 | None failed. | |

Gaps with no target were 14.9 s after `kill-all`, and 25.8 s after `short-history`. During the two drains, new checkouts' p99 was 82 s and 48 s, which has no target either. The first was 72 s on 8d7e826.

Only the run at 0.3 is known to have refused starts behind a backlog, which is when the change applies. Its p99 10 s after the drain was 285 ms, against a normal of 243. That is too noisy to show the gain that the change was made for.

A reading of the change found no way for a call to starve, be made twice or pass a limit. It only alters which unmarked call is chosen. That call still leaves its queue in the batch that marks it, and passes the same
checks of permits, calls in flight and pace. Older work keeps its one turn in eight.

Separate machines, power loss, the grid, growth, `brown-out`, the probe and the planted bugs were not run again.

### The earlier checks

None found a broken promise about safety.

| commit | seeds | it found | what became of it |
| --- | --- | --- | --- |
| 9037975 | None of 120,000 failed | A limit passed by one call; a p99 of 66 s under a fast clock; the false alarm of seed 1330502828 | [Mended](#what-was-mended). |
| | | None of eight handlers that filled the heap halted a node | The same on 8d7e826. |
| d469391 | None of 210,000 | Each loop, and not the node, decided on the 503 after 4 s. One without replicas held its clients for 24 s, and one whose only replica had no leader gave needless 503s. | Mended by 9037975. |
| | | Around a partition of 3 s, 199 checkouts took over 10 s | Gateways now [send lost waits again](client-routing.md). |
| | | The simulation had become less strict about misdated calls | [Taken back](#the-simulations-two-changes). |
| 16920f1 | Two of 240,000 | Seeds 1330502828 and 1330580367 failed `EVERYTHING_ENDS` | [Below](#the-simulations-two-changes). |
| | | Checkouts' p99 was 34 s around a partition that isolated a node | Mended: 4.1 s. |
| | | A node that was cut off answered `/health` with 200 for 3.4 s, against 2.5 | The manual now says about 3.5 s. |
| | | `nine-oclock --scale 0.1` had a calm p99 of 126 ms, against 100. After the cluster was down, 94.6% of checkouts finished, against 99%. | Not run again at that size. |
| 9f93b3a | None of 140,200 | After a host's death the provider got over 1.5 times its normal rate in 13 runs of 14, and up to 2.2 times on [virtual machines](pacing-by-modes.md#the-peak-that-no-failover-caused) | Mended. |
| | | Two nodes that were cut from each other both failed `/health`, and a restarted node's went 200, 503, 200 | [Mended](health.md). |

All four saw `brown-out --scale 0.2` miss its p99 after the recovery, with 102 to 136 ms.

On 16920f1, every promise also held with a round trip of 30 ms between nodes, with disks held to 400 operations a second, and with one disk full for 25 s. No gap was over 0.6 s.
On nodes of 1 GiB, memory peaked at 805 MiB. On d469391, the separately written driver's five workloads passed, and memory peaked at 3,255 MiB of 4,096 in overload.

#### The simulation's two changes

**Seed 1330580367: the test was wrong.** A checkpoint on a disk that was 512 times slower took 58.7 s of the 60 in which replicas must come to
rest. The simulation now first waits for such work, for at most 120 s. On 9037975, the 120,000 seeds passed without that wait too.

**Seed 1330502828: excusing it hid too much.** A clock that was a day slow dated a call, which then seemed too old to repeat. decd4fd had an operator resolve such calls, in every
run where any clock was ever a day slow. A planted bug that had failed 63 of 8,000 seeds then failed only 7, so 5bb8d63 took that back. The [runtime was changed](clocks.md#the-age-of-a-calls-key) instead.
