# The final check

The promises of 0.1.0 were listed, and checked from outside on the final code, **d469391**. Results are of that commit, except under
[the earlier checks](#the-earlier-checks).

**No promise about safety was broken, and none of 210,000 seeds failed. The 503 after 4 s does not reach every client, some gaps in service
were over 2 s, and the simulation has become less strict in one place.**

Everything ran on AMD EPYC virtual machines, whose speeds can differ by a factor of two. Each figure is one run.

## What failed

**The 503 after 4 s is decided by each loop, not by the node.** A loop lets its waiting clients go once it has replicas and none of them reaches a
leader. Each row is a set of clients that asked one node to wait 20 s for a saga. A 503 leaves the outcome open, so no answer was wrong.

| cluster | fault | answers |
| --- | --- | --- |
| 3 nodes, 9 shards, 3 loops | One peer paused | All 120 got 200 after the whole wait. |
| The same | Both peers paused | All 120 got 503 after 4 s. |
| 3 nodes, 9 shards, 6 loops: the defaults for 8 cores | Both peers paused | 60 got 503 after 4 s, and **60 after 24 s**. Three of the loops have no replica. |
| 5 nodes, 6 shards, 2 loops, one of which has a single replica | That replica's peers paused | Of 55 whose own shards still served, **27 got a needless 503**. The node's `/health` was 503 too. |

**A short partition still holds clients for their whole wait.** Around each partition of 8 s that isolated a node, checkouts' p99 was 4.2 to 4.4 s.
Around one of 3 s it was **21 s**, and 199 checkouts took over 10 s, many of them 33 or 34. The node never failed `/health`, so it did not count as cut off.

**With one node down and another's clock 26 hours fast, checkouts' p99 was 63 s.** The likely cause, from the code: `Calls.keyMayExpire` takes a key's
age by the later of two clocks, so a call that needs a retry seems too old, and is looked at again after 60 s. No operator was needed.
So a fast clock seems to stop calls as a slow one does, but not for good.

**Gaps over 2 s, with a majority in touch,** all on [separate machines](#on-separate-machines):

| when | longest gap |
| --- | --- |
| The first seconds of load on a new cluster | 3.8 s |
| Power loss on one node, while another's clock was 26 hours fast | 2.05 s |
| Just after service returned from [power loss on all](#after-power-loss-on-all-nodes) | 3.7 s |
| Overload, with no fault | 3.4 s |
| Overload, and power loss on one node | 18.1 s |

A gap includes refusals and any wait in the driver, so those in overload don't time an election.

**One target was missed,** with three nodes and the driver sharing 8 cores, which is less than the targets assume. In `brown-out --scale 0.2`, the p99
from 30 s after the recovery was 136 ms, against 72. It was not yet within 100 ms for good when the run ended.

## The simulation's two changes

Two seeds failed `EVERYTHING_ENDS` on 16920f1, and decd4fd changed the simulation for them. On the final runtime both still fail without that change, and
pass with it.

**Seed 1330580367: the test was wrong.** A checkpoint began on a disk that was 512 times slower, and took 58.7 s of the 60 in which replicas must come to
rest. The simulation now first waits for work that a slow disk began, for at most 120 s, and then makes the same check. By its code, replicas that
never come to rest still fail. No bug was planted to show it.

**Seed 1330502828: the test asked too much, but the new one is less strict.** With one node down, a clock that was a day slow dated a call, which then
seemed too old to repeat. The runtime errs this way on purpose. Now an operator resolves such calls, in every run where any clock was ever a day slow.
That includes runs where three clocks should have outvoted it. Two bugs were planted, and run on the same seeds:

| planted bug | seeds | failed before the change | failed after it |
| --- | --- | --- | --- |
| A call is dated by the leader's own clock, if that is earlier | 8,000 | 63 | 7 |
| A key's lifetime is taken as 8.6 s | 1,000 | 107 | 100 |

A long sweep still catches both, but the first one ninth as often. A strict test would resolve only a call that was dated while its shard had two clocks.
The change hid nothing in this check: the 210,000 seeds were also run without it, and none failed.

## The runs

| name | run | result |
| --- | --- | --- |
| seeds | 210,000 fresh seeds from 1974118666, at 74 to 83 ms of CPU each | None failed, with or without the change above. |
| machines | Three runs of `verify drive` and `check`, [below](#on-separate-machines) | Every promise held. |
| verify | `skald verify` with all 11 faults, seed 692531814: 57,011 checkouts | Every promise held. With a majority in touch, the longest gap was 1.2 s. |
| grow | `bench grow --nodes 12`, seed 254799893: from 9 to 36 shards, with a kill, a pause and a rebuild | Every promise held. The longest gap was 0.8 s. |
| driver | The separately written driver: bad disks and late steps in full; reminders, a flash sale and a host's death at 0.3 of their size | All passed. |
| limit | `bench host-death --scale 0.1 --backlog charges --patient --provider-limit 900`, seed 668086515 | Every target met. |
| brown-out | `bench brown-out --scale 0.2`, seed 499334249 | Every promise held. Its p99 missed. |
| probe | 24 checks on a throwaway application, with real processes on one machine, and the waits above. It is not in the repository. | All 24 passed. |

## Each promise, and what covered it

These are the promises of the design, the README and the manual. The seeds check [the seven main ones](../docs/promises.md) too.
The table names what checked each from outside.

| promise | covered by |
| --- | --- |
| An acknowledged write or start survives the loss of a node, and of all power | machines (the only check of syncing), verify, grow, driver |
| Sagas end all-applied or all-compensated; money and stock are conserved | machines, verify, grow, driver |
| An end is final, and its effects are visible | machines, verify, probe |
| Undos run in reverse, also when a saga and its object share a key | probe: 8,904 sagas through kills, a pause, an empty disk, splits, `restart`, `add-node` and `remove-node` |
| One decision between finishing and undoing | probe: 500 cancels, each racing a signal; 29 won |
| A failing undo stalls, is listed, and is never skipped | probe, across kills |
| Steps, events and keyed calls take effect once; another body gets 409 | machines, verify, driver (late steps), probe |
| Each sender's order, and a batch's | machines, verify, driver |
| Reads are linearizable through any node | machines, verify, driver |
| 4xx and 500 change nothing | machines and verify for 429; probe for 422 and 500, with the turn's messages and schedules |
| Accepted work is never dropped, in overload too | machines, brown-out |
| Schedules fire once and never early | verify, driver; probe for an interval, and a cron in another time zone |
| One wrong clock fires no schedule, and expires no client's key | machines: 200 reminders due in two hours, and 200 keys, outlasted a clock 26 hours fast |
| No deadline or client's key expires early | probe, each across a kill: a 5 s time-out took 5.1 s, and a key kept for 30 s lasted 30.1 s |
| An undo never finds its object deleted | probe: 7,834 deletions racing those sagas, with every account exact |
| A deletion waits: 429 for a client, a retry for a schedule, and a refusal for an early step | probe; the 429 across a failover and a restart of all nodes |
| Undos that delete in opposite orders end | probe: 100 pairs |
| A deletion takes the collections, schedules and journal, from an old cursor too | probe |
| Stored JSON keeps zones, offsets, enums and exact numbers; a hidden field fails the turn | probe, across a restart of all nodes. |
| Migrations run; an older build drops no field; a saga keeps its plan's version | probe, through three rolling restarts |
| An outside call keeps one key, the default one too | machines, verify; probe: 452 attempts of 150 calls, each with a new body, across a kill |
| A second request without a key is not sent | probe |
| An unknown call stops at nine tenths of `keyLifetime`, until `resolve` | probe: 17.9 s of 20, across a kill. **Sooner with a wrong clock**, [above](#what-failed). |
| A service's `perSecond` and `inFlight` hold for the cluster | limit: 874 of 900 a second; probe: 5 of 5, with no fault |
| Slow start: at most 1.5 times the normal rate | driver: 1.33 after a host's death, and 1.42 with bad disks; brown-out: 1.44 |
| `Retry-After` and the retry budget are obeyed; an overdue saga holds no stock | brown-out |
| Another leader within 2 s | verify, grow, driver; machines, **but for [the gaps above](#what-failed)** |
| A node that reaches no leader answers 503 after 4 s | machines; probe: 120 of 120 waits, and none while only one peer was paused. **Not on a loop without replicas**, [above](#what-failed). |
| A node that is cut off fails `/health` within about 3.5 s | probe: 3.2 s; machines: 2.5 s after it failed `/health/steady`, three times |
| A cut between two nodes is routed around | machines, verify |
| `/health` stays 200 through an election and such a cut; `/health/steady` does not | machines: 200 and 503 on both nodes for the 12 s; probe |
| An empty or old disk catches up before it counts | machines, verify (`short-history` too), driver |
| With one node down, a restarted one waits until `assume-lost`, which is refused for a live node | probe: none of 100 writes succeeded before, and all within 3.6 s after |
| Damaged files are replaced from peers; a full disk only delays | probe: flipped bits in 13 files of one node. A full disk: only on 16920f1. |
| A backup restores at another path, with its keys and running sagas | probe |
| Promises hold through moves, splits and rebuilding | grow, probe |
| A listing has each row once across splits; a journal is numbered without gaps | probe: 1,500 sagas, with four splits between pages |
| A failing event parks in order, and blocks no other sender | probe, across kills |
| A hung handler costs one thread, and its quarantine lasts until `retry` | probe, across a kill |
| A handler that fills the heap is stopped | probe: eight of eight, on nodes of 1 GiB, and none halted |
| Limits on bodies, keys, nesting, batches, state and effects; tokens; `Skald-After`; a readable private key is refused | probe |
| Memory stays within its setting | machines: a peak of 3,255 MiB of 4,096, after the overload; limit and brown-out: 2,823 of 4,096 |

**Checked only on 16920f1:** slow networks, slow disks and a full disk on separate machines; power loss in a burst; `nine-oclock`; the benchmarks on nodes of 1 GiB.

**Not checked from outside on either:** speed and scale; the bad days at full size; `assume-lost` during a move; daylight saving; a log that can't be
written; the other limits of size and queues; placement by zone; the directory being down; moves and splits across machines; one-node clusters;
the Java client's order and retries; replacing tokens and certificates; the console, metrics and traces. The simulation or the tests cover most of these.

## On separate machines

Three nodes, each with 4 GiB and three loops on its own machine of 4 cores, with TLS. A fourth machine, of 8 cores, ran the clients and a
provider with a median of 50 ms and 3.5% errors. All clients sent the mixed load, which has four events for each checkout. Power loss drops what
was not synced. No check compared two machines' clocks, so here a reminder that was only a little early would not have shown.

| run | checkouts | refused | accepted, but counted as misses | events | reminders |
| --- | --- | --- | --- | --- | --- |
| Faults | 660,584 | 7,070 | 28 | 2.6 million | 65,777 |
| Overload | 881,772 | 257,921 | 527 | 3.5 million | 88,306 |
| Power loss on all | 120,000 | 6,685 | 16 | 0.5 million | 12,067 |

Every accepted checkout ended, and the audits read back everything.

**Faults,** under 1,500 checkouts/s for 440 s. The p99 is of the 10 s in which the fault began, and was about 0.2 s in calm periods.

| fault | longest gap | checkouts' p99 |
| --- | --- | --- |
| None, in the first seconds of load | 3.8 s | 2.7 s |
| Power loss on one node | 1.2 s; 1.4 s once it was back | 1.6 s; 4.0 s once it was back |
| Cut off from its peers for 8 s | 1.0 s | 4.4 s |
| It can't be heard for 8 s; it can't hear | 0.9 s; 1.0 s | 4.2 s; 4.2 s |
| Cut off for 3 s | 1.0 s | 21 s |
| Two nodes cut from each other for 12 s | under 0.5 s | 1.1 s |
| Paused for 7 s; twice for 12 s | 1.0 s; 0.9 s | 7.2 s; 12.3 s |
| Power loss on all, started 2 s later | 23.9 s | Over 1% were misses. |
| One clock 26 hours fast, and another node loses power | 2.05 s | 63 s |
| One clock ten minutes slow, and another node loses power | 0.9 s; 1.4 s once it was back | 11.3 s |
| Power loss, and back with an empty disk | 1.0 s | 1.1 s |
| Power loss, and back with an old copy of its disk | 1.0 s; 1.1 s once it was back | 1.5 s |

In four of the five power losses on one node, some tens of checkouts took 35 s, which is how long the client waits on a silent connection.
While the clock was fast and a node was down, reminders recorded a time 26 hours ahead, [as documented](../docs/promises.md#when-a-shard-serves).

**Overload:** 16,000 more checkouts a second for 50 s, over a steady 500, with power loss on one node. Much was refused, and reminders were up to 63 s late.
The p99 was normal again 30 s after the load fell. For 39 s, a node that had no fault did not answer `/health` within 1.5 s.

### After power loss on all nodes

The gap was 23.9 s in the first run, and 28.3 s in the third. **Writes succeed again after about 10 s. Then a crowd of new connections, and of retried
work, swamps nodes that are still compiling.** The first run took thread dumps. The third watched the listening sockets, and had a separate client write through each node.

| after the power loss | seen |
| --- | --- |
| 7 to 9 s | The nodes listen. Within 2 s, each one's queue of connections to accept is full, at 4,096. |
| 10 s | The separate client's first write succeeds. From then on its writes get 200, or at times 429. |
| Until 23, 26 and 45 s, by node | A new connection with 1.5 s of patience gets no answer, as a health check would not. The queues stay nearly full for 9 to 20 s. |

For 14 s or more after they listened, the machines had almost no idle time, and the compilers took 1.0 to 1.5 of a node's 4 cores. On two nodes, one dump caught all three loops in TLS
handshakes, but only 14 of 156 samples did so in all. So handshakes are only a part of it. The driver drops a probe's attempt after 1 s, and with it the
connection, which then joins the queue again. How much of the gap is that, and how much is 429s, was not measured.

## The earlier checks

### Of 16920f1

No promise about safety was broken. Two of 240,000 seeds failed.

| it found | what became of it |
| --- | --- |
| Seeds 1330502828 and 1330580367 failed `EVERYTHING_ENDS` | [The simulation was changed](#the-simulations-two-changes). That a slow clock can stop a call early is now documented. |
| Checkouts' p99 was 34 s around a partition that isolated a node | Partly mended by d469391: 4.4 s, but [not for a short partition, or on a loop without replicas](#what-failed). |
| After power loss on all nodes, service took 18 s to return, and 24 s in a burst | Unchanged, and [partly traced](#after-power-loss-on-all-nodes). |
| A node that was cut off answered `/health` with 200 for 3.2 to 3.4 s, against 2.5 | The manual now says about 3.5 s. |
| Gaps of 2.02 and 2.4 s around wrong clocks, and of up to 14.1 s in overload | Similar ones were seen again. |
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
