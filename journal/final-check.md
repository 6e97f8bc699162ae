# The final check

The promises of 0.1.0 were listed, and checked from outside on **9037975**. One [change to the watchdog](application-mistakes.md) came after it, and was not checked in this way. Results are of that commit, unless they name another
or are under [the earlier checks](#the-earlier-checks).

**No promise about safety was broken, and none of 120,000 fresh seeds failed. A provider saw 901 calls in one second against a limit of 900,
two benchmarks missed a p99, a fast clock can hold checkouts for a minute, and one known seed raises a false alarm.**

Everything ran on AMD EPYC virtual machines, whose speeds can differ by a factor of two. Each figure is one run.

## What failed

**A service's limit was passed by one call.** With `--provider-limit 900`, the provider counted 901 in its worst 1,000 ms. The same workload with another
seed gave 874 on d469391. The cause was not traced. The provider counts calls as they arrive, so uneven delays on the way could explain it.

**Two benchmarks missed their p99 after the recovery,** with three nodes and the driver sharing 8 cores, which is less than the targets assume.

| run | measured | target |
| --- | --- | --- |
| limit: the p99 10 s after the drain | 21.8 ms | 19.8 ms |
| brown-out: the p99 from 30 s after the recovery | 126 ms | 63 ms |
| brown-out: back within 100 ms for good | after 33 s | 30 s |

**After [power loss on all nodes](#after-power-loss-on-all-nodes), the gap in service was 19.3 s, and 18.2 s in a second run.** In the first, a gap of 2.8 s followed at once, with a majority
in touch. No other such gap was over 2 s. A gap includes refusals and any wait in the driver.

**With one node down, another's clock 26 hours fast and a provider that fails at times, checkouts' p99 was 66 s.** No operator was needed.
This wait is [documented](../docs/promises.md#when-a-shard-serves).

**A few checkouts took over 30 s around a fault in the first run on [separate machines](#on-separate-machines).** One did around a partition of 8 s, and four around
the cut between two nodes. Up to 26 took 35 s in three of the five power losses on one node. That is how long the client waits on a silent connection.

## The two fixes

The check of d469391 found that each loop, and not the node, decided on the 503 after 4 s. 9037975 mends that. Each row is a set of clients that
asked one node to wait 20 s for a saga.

| cluster | fault | on d469391 | on 9037975 |
| --- | --- | --- | --- |
| 3 nodes, 9 shards, 3 loops | One peer paused | All 120 got 200 after the whole wait. | The same |
| The same | Both peers paused | All 120 got 503 after 4 s. | The same |
| 3 nodes, 9 shards, 6 loops, three of which have no replica | Both peers paused | 60 got 503 after 4 s, and 60 after 24 s. | All 120 got 503 after 4 s. |
| 5 nodes, 6 shards, 2 loops, one of which has a single replica | That replica's peers paused | Of 55 whose own shards still served, 27 got a needless 503. | All 55 got 200. |
| The same | Each of the five other pairs of peers paused | | All 459 whose shards still served got 200. |

By its code, the change can't give a wrong answer: it only decides when a waiting client gets 503, which leaves the outcome open.
The other fix is in the simulation.

## The simulation's two changes

Two seeds failed `EVERYTHING_ENDS` on 16920f1, and decd4fd changed the simulation for each. 5bb8d63 took one of the changes back.

**Seed 1330580367 passes: the test was wrong.** A checkpoint began on a disk that was 512 times slower, and took 58.7 s of the 60 in which replicas must come to
rest. The simulation now first waits for work that a slow disk began, for at most 120 s, and then makes the same check. By its code, replicas that
never come to rest still fail. No bug was planted to show it. This wait is the only way in which the simulation is less strict than on 16920f1.
It hid nothing in this check: the 120,000 seeds were also run without it, and none failed.

**Seed 1330502828 fails again, and is a known false alarm.** With one node down, a clock that was a day slow dated a call, which then
seemed too old to repeat. The runtime errs this way on purpose. decd4fd had an operator resolve such calls, in every run where any clock was ever a day slow.
That hid too much, as two bugs that were planted in d469391 showed:

| planted bug | seeds | failed without that change | failed with it |
| --- | --- | --- | --- |
| A call is dated by the leader's own clock, if that is earlier | 8,000 | 63 | 7 |
| A key's lifetime is taken as 8.6 s | 1,000 | 107 | 100 |

A test that is both strict and free of this alarm would resolve only a call that was dated while its shard had two clocks.

## The runs

| name | run | result |
| --- | --- | --- |
| seeds | 120,000 fresh seeds from 1951523147, at 58 to 88 ms of CPU each | None failed, with or without the wait above. |
| machines | Two runs of `verify drive` and `check`, [below](#on-separate-machines) | Every promise held. |
| verify | `skald verify` with all 11 faults, seed 803941342: 55,396 checkouts | Every promise held. With a majority in touch, the longest gap was 1.05 s. |
| grow | `bench grow --nodes 12`, seed 632715124: from 9 to 36 shards, with a kill, a pause and a rebuild | Every promise held. The longest gap was 1.0 s. |
| limit | `bench host-death --scale 0.1 --backlog charges --patient --provider-limit 900`, seed 45973384 | The audit passed. The limit and a p99 missed. |
| brown-out | `bench brown-out --scale 0.2`, seed 824165378 | Every promise held. Its p99 missed. |
| probe | 24 checks on a throwaway application, with real processes on one machine, and the waits above. It is not in the repository. | All 24 passed. |

## Each promise, and what covered it

These are the promises of the design, the README and the manual. The seeds check [the seven main ones](../docs/promises.md) too.
The table names what checked each from outside.

| promise | covered by |
| --- | --- |
| An acknowledged write or start survives the loss of a node, and of all power | machines (the only check of syncing), verify, grow |
| Sagas end all-applied or all-compensated; money and stock are conserved | machines, verify, grow |
| An end is final, and its effects are visible | machines, verify, probe |
| Undos run in reverse, also when a saga and its object share a key | probe: 12,510 sagas through kills, a pause, an empty disk, splits, `restart`, `add-node` and `remove-node` |
| One decision between finishing and undoing | probe: 500 cancels, each racing a signal; 36 won |
| A failing undo stalls, is listed, and is never skipped | probe, across kills |
| Steps, events and keyed calls take effect once; another body gets 409 | machines, verify, probe |
| Each sender's order, and a batch's | machines, verify |
| Reads are linearizable through any node | machines, verify |
| 4xx and 500 change nothing | machines and verify for 429; probe for 422 and 500, with the turn's messages and schedules |
| Accepted work is never dropped, in overload too | machines, brown-out. In overload: only on earlier commits. |
| Schedules fire once and never early | verify; probe for an interval, and a cron in another time zone |
| One wrong clock fires no schedule, and expires no client's key | machines, first run: 200 reminders due in two hours, and 200 keys, outlasted a clock 26 hours fast |
| No deadline or client's key expires early | probe, each across a kill: a 5 s time-out took 5.05 s, and a key kept for 30 s lasted 30.1 s |
| An undo never finds its object deleted | probe: 10,695 deletions racing those sagas, with every account exact |
| A deletion waits: 429 for a client, a retry for a schedule, and a refusal for an early step | probe; the 429 across a failover and a restart of all nodes |
| Undos that delete in opposite orders end | probe: 100 pairs |
| A deletion takes the collections, schedules and journal, from an old cursor too | probe |
| Stored JSON keeps zones, offsets, enums and exact numbers; a hidden field fails the turn | probe, across a restart of all nodes. |
| Migrations run; an older build drops no field; a saga keeps its plan's version | probe, through three rolling restarts |
| An outside call keeps one key, the default one too | machines, verify; probe: 452 attempts of 150 calls, each with a new body, across a kill |
| A second request without a key is not sent | probe |
| An unknown call stops at nine tenths of `keyLifetime`, until `resolve` | probe: 17.9 s of 20, across a kill. A wrong clock can make it [sooner](../docs/promises.md#when-a-shard-serves). |
| A service's `perSecond` and `inFlight` hold for the cluster | limit: **[901 against 900](#what-failed)** a second; probe: 5 of 5, with no fault |
| Slow start: at most 1.5 times the normal rate | brown-out: 1.44. After a host's death: only on earlier commits. |
| `Retry-After` and the retry budget are obeyed; an overdue saga holds no stock | brown-out |
| Another leader within 2 s | verify, grow; machines, **but for [a gap of 2.8 s](#what-failed)** |
| A node that reaches no leader answers 503 after 4 s | machines; probe: [240 of 240 waits](#the-two-fixes), and none while it still reached a leader |
| A node that is cut off fails `/health` within about 3.5 s | probe: 3.3 s; machines: 2.4 to 2.5 s after it failed `/health/steady`, three times |
| A cut between two nodes is routed around | machines, verify |
| `/health` stays 200 through an election and such a cut; `/health/steady` does not | machines: 200 and 503 on both nodes for the 12 s; probe |
| An empty or old disk catches up before it counts | machines, verify (`short-history` too) |
| With one node down, a restarted one waits until `assume-lost`, which is refused for a live node | probe: none of 100 writes succeeded before, and all within 3.4 s after |
| Damaged files are replaced from peers; a full disk only delays | probe: flipped bits in 14 files of one node. A full disk: only on 16920f1. |
| A backup restores at another path, with its keys and running sagas | probe |
| Promises hold through moves, splits and rebuilding | grow, probe |
| A listing has each row once across splits; a journal is numbered without gaps | probe: 1,500 sagas, with four splits between pages |
| A failing event parks in order, and blocks no other sender | probe, across kills |
| A hung handler costs one thread, and its quarantine lasts until `retry` | probe, across a kill |
| A handler that fills the heap is stopped | probe: eight of eight, on nodes of 1 GiB, and none halted |
| Limits on bodies, keys, nesting, batches, state and effects; tokens; `Skald-After`; a readable private key is refused | probe |
| Memory stays within its setting | machines: a peak of 2,933 MiB of 4,096 since each node's last start in the first run; limit and brown-out: 2,841 of 4,096 |

**Not repeated on 9037975, but checked on d469391:** overload on separate machines; the separately written driver, with its bad disks, late steps,
flash sale and slow start after a host's death; the planted bugs.

**Checked only on 16920f1:** slow networks, slow disks and a full disk on separate machines; power loss in a burst; `nine-oclock`; the benchmarks on nodes of 1 GiB.

**Not checked from outside on any of them:** speed and scale; the bad days at full size; `assume-lost` during a move; daylight saving; a log that can't be
written; the other limits of size and queues; placement by zone; the directory being down; moves and splits across machines; one-node clusters;
the Java client's order and retries; replacing tokens and certificates; the console, metrics and traces. The simulation or the tests cover most of these.

## On separate machines

Three nodes, each with 4 GiB and three loops on its own machine of 4 cores, with TLS. A fourth machine, of 8 cores, ran two clients and the
simulated provider. The clients sent the mixed load, which has four events for each checkout, at 1,500 checkouts/s. Power loss drops what
was not synced. No check compared two machines' clocks, so here a reminder that was only a little early would not have shown.

| run | provider | checkouts | refused | accepted, but counted as misses | events | reminders |
| --- | --- | --- | --- | --- | --- | --- |
| All faults, 440 s | No delay or errors | 660,462 | 4,046 | 4 | 2.6 million | 65,862 |
| Four of them, 150 s | A median of 50 ms, and 3.5% errors | 224,421 | 4,364 | 28 | 0.9 million | 22,657 |

Every accepted checkout ended, and the audits read back everything.

**The first run.** The p99 is of the 10 s in which the fault began, and was mostly 0.07 to 0.2 s in calm periods.

| fault | longest gap | checkouts' p99 |
| --- | --- | --- |
| None, in the first seconds of load | 1.8 s | 1.7 s |
| Power loss on one node | 1.1 s | 1.1 s |
| Cut off from its peers for 8 s | 0.9 s | 4.1 s |
| It can't be heard for 8 s; it can't hear | 1.0 s; 1.0 s | 4.1 s; 4.1 s |
| Two nodes cut from each other for 12 s | under 0.5 s | 0.5 s |
| Cut off for 3 s | 1.1 s | 3.2 s |
| Paused for 7 s; for 12 s | 0.9 s; 0.9 s | 6.9 s; 12.1 s |
| Paused for 17 s while its disk was copied, right up to the next fault | 0.9 s | 40 s |
| Power loss on all, started 2 s later | 19.3 s, and then 2.8 s | Over 1% were misses. |
| One clock 26 hours fast, and another node loses power | 1.6 s | 1.3 s |
| One clock ten minutes slow, and another node loses power | 0.9 s | 1.8 s |
| Power loss, and back with an empty disk | 0.9 s | 1.1 s |
| Power loss, and back with an old copy of its disk | 1.1 s | 1.4 s |

**The second run,** on the same cluster, made calls need retries.

| fault | longest gap | checkouts' p99 |
| --- | --- | --- |
| Cut off from its peers for 8 s | 1.0 s | 4.2 s |
| Cut off for 3 s | 1.0 s | 3.2 s |
| One clock 26 hours fast, and another node loses power | 1.1 s; 1.2 s once it was back | 66 s |
| Power loss on all, started 2 s later | 18.2 s, and then 1.9 s | Over 1% were misses. |

Both runs had a fast clock, and the latest reminder recorded a time 26 hours ahead, [as documented](../docs/promises.md#when-a-shard-serves).

### After power loss on all nodes

This was traced on d469391 alone. The gap was 23.9 s in one run, and 28.3 s in another. **Writes succeed again after about 10 s. Then a crowd of new connections, and of retried
work, swamps nodes that are still compiling.** The first run took thread dumps. The second watched the listening sockets, and had a separate client write through each node.

| after the power loss | seen |
| --- | --- |
| 7 to 9 s | The nodes listen. Within 2 s, each one's queue of connections to accept is full, at 4,096. |
| 10 s | The separate client's first write succeeds. From then on its writes get 200, or at times 429. |
| Until 23, 26 and 45 s, by node | A new connection with 1.5 s of patience gets no answer, as a health check would not. The queues stay nearly full for 9 to 20 s. |

For 14 s or more after they listened, the machines had almost no idle time, and the compilers took 1.0 to 1.5 of a node's 4 cores. On two nodes, one dump caught all three loops in TLS
handshakes, but only 14 of 156 samples did so in all. So handshakes are only a part of it. The driver drops a probe's attempt after 1 s, and with it the
connection, which then joins the queue again. How much of the gap is that, and how much is 429s, was not measured.

## The earlier checks

### Of d469391

No promise about safety was broken, and none of 210,000 seeds failed.

| it found | what became of it |
| --- | --- |
| A loop without replicas held its clients for 24 s, and a loop whose only replica had no leader gave needless 503s | [Mended](#the-two-fixes) by 9037975. |
| The simulation had become less strict about misdated calls | [Taken back](#the-simulations-two-changes) by 5bb8d63. Seed 1330502828 is again a known false alarm. |
| Around a partition of 3 s, checkouts' p99 was 21 s, and 199 took over 10 s | Not mended, and now documented. Both repeats gave 3.2 s. |
| With one node down and another's clock 26 hours fast, checkouts' p99 was 63 s. By the code, a call that needs a retry then seems too old, and is looked at again after 60 s. | Not mended, and now documented. The repeat gave 66 s, and 1.3 s with a provider that did not fail. |
| Gaps of 3.8 s on a new cluster, 2.05 s around a wrong clock, and 3.7 s just after service returned from power loss on all | Nothing was changed. The repeats gave at most 1.8, 1.6 and 2.8 s. |
| `brown-out --scale 0.2` missed its p99 after the recovery, with 136 ms | Still missed. |

These results are of d469391 alone. Every promise held in them.

| run | result |
| --- | --- |
| Overload on separate machines: 16,000 more checkouts a second for 50 s, over a steady 500, with power loss on one node | Of 881,772 checkouts, 257,921 were refused, and 527 were accepted but counted as misses. Gaps were up to 3.4 s with no fault, and 18.1 s with the power loss. Reminders were up to 63 s late. For 39 s, a node that had no fault did not answer `/health` within 1.5 s. The p99 was normal again 30 s after the load fell. Memory peaked at 3,255 MiB of 4,096. |
| The separately written driver: bad disks and late steps in full; reminders, a flash sale and a host's death at 0.3 of their size | All passed. The provider saw 1.33 times its normal rate after a host's death, and 1.42 with bad disks. |

### Of 16920f1

No promise about safety was broken. Two of 240,000 seeds failed.

| it found | what became of it |
| --- | --- |
| Seeds 1330502828 and 1330580367 failed `EVERYTHING_ENDS` | The second was [mended in the simulation](#the-simulations-two-changes), and the first is a known false alarm. That a slow clock can stop a call early is now documented. |
| Checkouts' p99 was 34 s around a partition that isolated a node | Mended by d469391 and 9037975: 4.1 s. A short partition can still hold a client for its whole wait. |
| After power loss on all nodes, service took 18 s to return, and 24 s in a burst | Unchanged, and [partly traced](#after-power-loss-on-all-nodes). |
| A node that was cut off answered `/health` with 200 for 3.2 to 3.4 s, against 2.5 | The manual now says about 3.5 s. |
| Gaps of 2.02 and 2.4 s around wrong clocks, and of up to 14.1 s in overload | Similar ones were seen on d469391. |
| `brown-out --scale 0.2` missed its p99 after the recovery, with 112 ms | Still missed. |
| `nine-oclock --scale 0.1` had a calm p99 of 126 ms, against 100. After the cluster was down, 94.6% of checkouts finished, against 99%. | Not run again. |

These results are of 16920f1 alone. Every promise held in them.

| run | result |
| --- | --- |
| A round trip of 30 ms between nodes, and a burst of 5,000 checkouts/s for 12 s | The steady p99 rose from 0.6 to 2.8 s, and fell back. No gap was over 0.6 s. |
| Every disk held to 400 operations a second, and the same burst | From 0.5 to 1.5 s, and back. No gap was over 0.5 s. |
| Those slow disks, 6,500 checkouts/s, and power loss on all nodes | The gap was 23.6 s. |
| One disk full for 25 s | Its checkpoints waited and went on by themselves, and its log could still be written. No gap was over 0.5 s. |
| `host-death`, `brown-out` and `nine-oclock` on nodes of 1 GiB | Memory peaked at 805 MiB. After all nodes restarted, the provider saw 1.40 times its normal rate. |

### Of 9f93b3a

No promise about safety was broken, and none of 140,200 seeds failed.

| it found | what became of it |
| --- | --- |
| After a host's death the provider got over 1.5 times its normal rate in 13 runs of 14, and up to 2.2 times on virtual machines | [Mended](calls-and-pacing.md#the-peak-that-no-failover-caused). The same workload gave at most 1.39 in six runs of 16920f1, and 1.33 in one of d469391. |
| Two nodes that were cut from each other both failed `/health`, and a restarted node's went 200, 503, 200 | [Mended](health.md). Neither was seen on 16920f1. |
| `brown-out --scale 0.2` missed its p99 after the recovery, with 102 ms | Still missed, and the target is now stricter. |
| With one node down and a clock a day fast, reminders recorded a time a day ahead | Unchanged, and documented. |
