# The new engine on separate machines

On 100 hosts, 0.2.0 did [a third of 0.1.0's rate](separate-machines.md#release-020-on-a-hundred-hosts). Since then the write budget, two-hop routes, leased permits, trios and
waves were built to mend that, and the engine was replaced. All of it has run only in the simulation, or as processes on one machine.

## The questions

Each was written down before any machine was borrowed for it.

| question | why one machine can't say | the smallest cluster that can |
| --- | --- | --- |
| 1. Flat out, does a host among 100 do 80% of its rate among 12, and twice 0.1.0's? | Two-hop routes begin only when 48 peers wait at one busy loop, and 32 cores can't keep so many nodes busy. The simulation's cost of a write is a guess. | 100 hosts of 2 cores, which also serve as eight clusters of 12; a client for every four; a provider. The builds alternate. |
| 2. Do 12 hosts of 4 cores carry the whole peak, over 43 million objects, for 15 minutes, with a p99 of 250 ms, also from 10 s after one dies? Is it 100 ms with prefixes? What disk, memory and network does that take? | The nodes alone need 48 cores, and the waits depend on real round trips. | Those 12, two clients and a provider. A minute's trial comes first. If they can't carry it, the long run uses the smallest hosts that can. |
| 3. Do 600 one-core hosts carry the peak, with a flash sale and a declared limit, through a host's death, the directory's failover, a backup and one wave of a restart? | 180,000 connections, their handshakes and the directory's load exist only at that size. | Those 600, a client for every 50, and a provider, after whatever the first question finds has been mended. |
| 4. The first runs of question 1 were no faster than 0.1.0. Which of the write budget, the length of a round, the queues' target and the length of a hold is to blame? | A write through these machines' network costs many times what it does on loopback, and their speeds differ. | 64 hosts, which is enough for two-hop routes, two clusters of 12, and the hosts of question 2. The settings change every 15 s. |
| 5. Can a one-core host carry its share of question 3 at all, and does the run find anything that is cheaper to mend first? | A write through this network may cost more than such a host can spare. | 100 one-core hosts at a sixth of the load, with the same faults. |
| 6. Question 2 again, since a client's machine failed in the last five minutes of the first run. | As for question 2. | The same, and a few more machines, so that the slowest can be left out. Question 3 also leaves out its slowest twentieth. |
| 7. No cluster of more than 500 machines was to be had, so question 3 stays open. Do 450 one-core hosts carry the whole peak, with the same sale, limit and faults? | As for question 3. | The largest that fits, beside the machines of question 6. |

## The first runs were no faster than 0.1.0

The machines were AMD EPYC guests, 2 to 3 ms apart. Under load about a tenth of their time was stolen, and a few lost half. Their traffic goes through tunnels that run on
their own cores at a high priority: a host that made 2,800 small writes a second used a third of a core in the node, and two thirds outside it. The method is [below](#the-commands-and-the-run-that-the-manual-of-050-gave).
These first runs, of bd39e769, kept 500 checkouts under way for each host, and each was made once.

| for each host | checkouts a second | writes a second | 429s a second | shards that paced calls |
| --- | --- | --- | --- | --- |
| 0.1.0, among 12 | 2,280 | 1,540 | 6 | A tenth |
| The new engine, among 12 | 1,940 | 2,440 | 163 | None |
| 0.1.0, among 100 | 1,060 | 2,220 | 91 | From none to all, by the minute |
| The new engine, among 100 | 1,200 | 2,750 | 159 | **All, throughout** |

Our script stopped the nodes too soon, so 0.1.0's run among 100 has no audit, nor has one of 25 clients in the last row or one of 24 in the second. The other audits passed.

### One silent shard paced every other

Among 100 busy hosts, some shard has always been silent for 250 ms. Each such silence began a recovery on every shard that had a step waiting there. No second was ever calm, so the
normal rate stayed where it had been on the cold cluster, and calls waited for up to 15 s beside an idle provider. 0.1.0 once had [the same fault](separate-machines.md#a-hundred-hosts) by another path.

Silence now counts only once it has kept back a twentieth of the steps and replies that the shard sent meanwhile (`core.channel.HoldUp`). We first thought of weighing it by the silent shard's
share of the keys. That is simpler, but would ignore the one shard that holds a flash sale's item. Afterwards under a twentieth of the shards were pacing at any look.

### A full loop spent its time on sockets

On the hosts that set the pace, a round took over 3 ms, and turns got 1 ms of it. The same hosts made under half as many rounds with 0.1.0. So one warm cluster of 64 and two of 12 changed their settings every
15 s, with 750 checkouts under way for each host. These runs were not audited. Each figure is one period of 10 s, in checkouts a second for each host.

| settings | among 12, two clusters | among 64 |
| --- | --- | --- |
| As they were | 2,630, 3,330; 2,500, 3,660 | 1,760, 2,190 |
| Gateways hold refusals for up to 5 ms longer for each node | 3,140, 2,940; 3,080, 3,830 | 1,810, 1,960 |
| Queues are held to 200 ms, and not 50 | 3,600, 3,460; 3,580, 4,000 | 1,760, 2,100 |
| A write every 0.8 ms, and not 0.4 | 3,360, 3,280; 4,410, 4,810 | 2,030, 2,300 |
| Long rounds: turns get twice the time between rounds, up to 8 ms, and batches fill for 20 ms | 4,110, 4,280; 4,490, 4,640 | 2,110, 2,500 |
| **Long rounds, and a write every 0.8 ms** | **4,460, 4,520; 4,830, 5,210** | **2,820, 2,210** |
| The same, with queues of 200 ms | 4,510, 4,430; 5,190, 4,850 | 2,860, 3,230 |
| The same, with a write every 1.6 ms | 4,490, 4,530; 4,710, 4,830 | 2,970, 2,910 |

Our first guess was the holds, since a slow host had refused 7,000 starts a second while it served 30. They halved the refusals that reached leaders, and gained nothing.

We took the bold row, with two changes that leave three nodes as they were. [Long rounds had once delayed undos there](scheduler.md), so only 0.25 ms of the gap counts for each peer. And batches still fill
for 10 ms. Longer queues may gain a fifth among 64, but every accepted request would wait for them in any overload. The smaller budget cost nothing that we could see at Tidewell's peak on 12 hosts, where
a start took 462 to 489 ms on average with it, and 469 to 495 without, the provider included.

### A backup asked one shard after another

Among 100 one-core hosts, a backup spent 30 s on finding the shards, at one round trip and one commit each. Its attempt then failed because one shard went on too soon, and it began the walk again.
At 600 hosts each walk would take three minutes. Shards are now found by asking about the middle of every gap at once, and their saved cuts are awaited together. Slow hosts handed over a shard about every
three seconds in that cluster, and any hand-over between the notice and the cut spoils an attempt, so a leader now puts one off for up to 5 s after the notice. We did not learn whether that was this attempt's cause.

That run answered question 5: the hosts carried their share, at 70% busy with 16% stolen. It has no audit, because our script killed the directory's new leader as well as its old one, and that shard
then rightly stopped.

## Question 1: does the rate hold?

This build was main of a quarter of an hour before 73b1015b, with that commit and 74ca386d. Three rounds ran on the same 100 machines, with 750 checkouts under way for each host.

| checkouts a second for each host | the three rounds | median |
| --- | --- | --- |
| The new engine, among 100 | 2,060; 1,950; **830** | 1,950 |
| 0.1.0, among 100 | 1,120; 990; **1,830** | 1,120 |
| The new engine, among 12 | 2,680; 2,920; 2,890 | 2,890 |
| 0.1.0, among 12 | 2,210; 2,320; 2,170 | 2,210 |

**Both targets are missed: 67% against 80%, and 1.7 times 0.1.0 against 2. The third round went the other way.** Every client's audit passed, with one object in 500 read back. One machine was lost late in the
third round, so the last figure is for seven clusters.

Among 100, the worst machine of the minute decides more than the build does. In the bad round, the three hosts of one trio lost 18%, 28% and 47% of their time. They passed their shards around, and two of them each refused 15,000 starts a second.
A refusal costs a leader two frames, and a hold of some tens of milliseconds filters little when it is spread over 100 gateways. The better rounds had 10 to 20% of the hosts marked as slow at any time. Moving a shard out of a slow trio,
and holds that grow with what a leader refuses, are what we would try next.

## Question 2: the peak on twelve hosts of 4 cores

Trials of 60 to 110 s came first, on bd39e769, over a million wallets.

| loops and shards | checkouts' p50, ms | p99 for each 10 s once warm, ms |
| --- | --- | --- |
| 3 and 36 | 147 to 182 | 307 to 489 |
| **2 and 24** | 125 to 145 | 221 to 287 |
| 3 and 36, with the Java client and HTTP/2 to the provider, while one host lost 38% of its time | 146 to 172 | 1,442 to 4,653 |
| 2 and 24, with prefixes, in the last 30 s | 80 to 91 | 154 to 188 |
| 2 and 48, with a node killed later | It fell behind while the load was still climbing. | |

In the last, one host had 9,000 calls in flight over HTTP/1.1, and the provider could open only 20,000 files, so the rig may be to blame. Later runs used HTTP/2. That audit ended with
"the cluster never answered 1 reads", which counts as a broken promise. We had left the killed node among those that it read through, and it gives up after six tries at random nodes, which explains it but does not prove it.

The first long run used question 1's build, and every promise held. For seven minutes the p50 was 156 to 218 ms and the p99 mostly 320 to 650. The last reminder fired after 35 s. A host's death left a gap of 1.5 s, and then p99s of 279 to 1,122 ms.
From 700 s on, the two clients of one machine fell far behind while the other two did not. That machine had lost 1,950 CPU-seconds to its neighbours. In all, 1.08 of 23.7 million checkouts were not accepted.

**The rebuild did far too much.** Six replicas were lost. In the ten minutes after `rebuildAfter`, the directory made 33 copies of about 2 GB, moved one shard five times, and was still going with no load. It had then emptied one of the dead
host's partners, and filled another host with 20 GB where the mean was 12. cceb426d mends that, and has not run on separate machines.

### The two long runs

These are the first run's periods:

| period | checkouts' p50, ms | p99 for each 10 s, ms |
| --- | --- | --- |
| Twelve hosts, for seven minutes | 156 to 218 | 319 to 651, and four times 1,360 to 1,876 |
| The reminders fire, the last after 35 s | 241 to 377 | 668 to 778 |
| A host dies, with a gap in service of 1.5 s | 206 | 1,696 |
| Eleven hosts, for three and a half minutes | 141 to 248 | 279 to 1,122 |

Every checkout finished until then. In the last five minutes one client machine lost most of its CPU, and a fifth of the checkouts were not accepted, so they say nothing sure about the cluster.

The second, which [the manual](../docs/sizing.md#the-peak) gives, ran to its end. Its build came before [the planner was mended](bugs/rebalancing-empties-a-node.md), and that fix has not run on separate machines.

## Question 7: 450 one-core hosts

At de2d89ee, on the fastest 450 of 469 machines. The table at the end has the figures. Ten clients had shops of their own, and all ten audits passed, with one object in 100 read back. No node logged an error.
**The rate was kept, and the target of 250 ms was missed a hundredfold.** The wave was 45 nodes of different trios, which our script restarted. `skald restart` did not choose it.

- The p99 was about 200 ms at 450 checkouts a second, and already 20 s at 2,000, while hosts were only half busy. We did not find out why. On a network of this size, these machines delay a packet to a peer that has had none for half a minute, sometimes by seconds,
  and that is the load at which every pair begins to talk. The logs hold over 83,000 warnings that a peer does not answer.
- At the peak, the average host made 1,250 writes a second, and was 74% busy with 20% stolen. The worst made 3 to 36 rounds a second, and refused up to 10,000 requests a second. That is the collapse of question 1's bad round, on several trios at once.
- The directory split 55 shards under that load. The hot item's host ran 6,000 turns a second and refused almost nothing, so the sale was not the limit.
- The backup never got as far as its cut. Its faster search for shards is therefore untested at this size.
- The provider counted 69,215 calls in one second, against the declared 40,000. Its own collector had just paused it for 3.0 s, in which it counted none. No other second passed the limit, and no two seconds averaged over 34,607.

A slow leader that spends its time on refusals is the first thing to mend. Gateways should send it less the more it refuses.

### The figures of the 450

**Such hosts are too small for the peak.** The largest cluster that has run had 450, each with one shard and 2 GiB. It took the whole peak for four minutes, over 4.4 million objects, with a declared limit of 40,000 calls
a second. Of its checkouts, 3,000 a second were all for one item. A host died, then the directory's leader, and then 45 nodes were restarted at once.

| | measured |
| --- | --- |
| Start | Healthy within a minute |
| Checkouts | It kept the rate. Of 6.9 million, 0.3% were refused, and 0.4% were accepted but counted as misses. |
| Their waits | A p50 of 1 to 3.4 s, and a p99 of 30 s or more, also before the first fault |
| Reminders | The last fired after 336 s, once the load had ended. |
| The restarted nodes | Steady after 25 to 76 s |
| A backup | It had taken no cut after four minutes, since some shard was always too slow to answer. |

The average host had 6% of its time idle, and a fifth stolen. Its network took more of the core than its node did.

## The commands, and the run that the manual of 0.5.0 gave

The machines' speeds differed by a factor of two or more, and under load they lost about a tenth of their time to their neighbours.

Twelve hosts were set as above. The provider spoke HTTP/2, with a median of 300 ms and a p99 of 1.5 s. The 43 million objects were written first, in about 90 s. Then each of four clients ran:

```sh
skald verify drive --nodes $NODES --run p --client c1 --history h1 --checkouts-only --supplied --warm-up 60 --seconds 930 \
  --customers 40000000 --items 3000000 --rate 6250 --events 50000 --reminders 500000 --due $DUE
```

| period | checkouts' median p50, ms | p99 for each 10 s, ms |
| --- | --- | --- |
| Twelve hosts | 97 | 156 to 6,357, with a median of 303 |
| A host dies, with a gap in service of 1.5 s | 123 | 938 to 2,589 |
| Eleven hosts | 123 | 266 to 791 |
| Its replicas are rebuilt | 186 | A median of 3,800. At worst, 95% finished. |

Of 22.8 million checkouts, 37,753 were refused and none was dropped. Of 182 million events, 1.7 million were refused. The last reminder fired after 19 s.
This is the better of two runs, on the quickest twelve of sixteen machines. The other had a p50 of 141 to 377 ms, and a fault of a client machine spoilt its last five minutes.

With keys placed by prefix, a run of 70 s over a million wallets ended with a p50 of 80 to 91 ms, and a p99 of 154 to 188. Its first 40 s had p99s of up to 6 s.

Hosts of 2 cores had one loop and one shard each, and no routers. They ran flat out with 750 checkouts under way for each. Items were equally popular and 98% of checkouts needed no card, so that neither a hot item nor the
provider set the limit. The same machines ran as one cluster of 100, and as eight of 12. Each figure is for the last 30 s of a run of 100 s, or of 70 s among 12.

```sh
skald verify drive --nodes $FOUR_NODES --run c1 --client c --history h --checkouts-only --even-items \
  --wallet-only 0.98 --flat-out 3000 --seconds 100
```

![Checkouts' p50 and p99 for each ten seconds of that run](plots/peak-on-twelve-hosts.svg)
