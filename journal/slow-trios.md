# Slow trios

## The problem

A shard could pass only to its two partners, so the slowest trio set the pace of all. Flat out among 48 simulated hosts, one that was three times slower [cut the rate to 16%](paying-for-itself.md#not-done).
Three things had stood in the way of a remedy. Turns don't say how slow a host is, since every shard runs at its rate. A relieved host looks deserted, and is given its load back. And 85% seemed to need 48 copies, all sent by saturated hosts.

## Telling that a host is slow

| signal | verdict |
| --- | --- |
| The shard is strained: it queues or refuses | Refusals spread. Within 4 s of the fault, all 48 leaders were strained. That signal is now gone, and splits for load go by the loop's queueing too. |
| The host queues, and most don't | Flat out, some host always has the queue, though it is only 5% slower. Resting it would lose more than it gains. |
| The host queues, and the typical one is idle | If clients repeat refused starts under new ids, the others stay 98% busy, and the slow shards' customers are refused for ever. |
| A timed probe of fixed work | It can't see a tunnel, or a quota that bites only under load. Not built. |
| **The host queues, and runs far fewer turns in a busy second than the median** | Chosen. |

A loop spends spare time on smaller batches, so the median's speed is underrated, and the slow host's overrated. The error is on the safe side: hosts at a third of the speed were put at 40 to 54%, and real ones at a quarter were put at 27%.
A hot key makes many turns, so its host does not look slow. A backlog of reminders counts as turns, and as no queueing. A node has no verdict until it has run 20,000 turns.

## The remedy

| option | verdict |
| --- | --- |
| A stored capacity for each node, which the leveller divides by | It finds the best share for a host that is a little slow. But a whole shard gains nothing by moving from a host of a third of the speed, so relief waits for a split on the saturated hosts. Not built. |
| Found with eight shards a host | Every cluster would pay for eight times the commits, for a fault that few have. Not built. |
| Move the shard to another trio | Three copies out and three back, and each trial of the slow trio costs six more. Not built. |
| **The slow hosts lead nothing, and one copy goes to a guest that leads** | Chosen. |

Following is cheap: with routers, resting hosts at a third of the speed were 20% busy. The guest then does the splitting, and sends the parts. The slow hosts keep two copies of each shard, so a trial is only a hand-over.
That answers the oscillation: nothing can tell that a whole trio has recovered, but a wrong guess now costs a few seconds and no copy, and is made half as often each time.

A rest gives up all of a host's capacity, so it must pay: the host's speed has to be under three quarters of the share of hosts that would still lead. Among six, a trio rests only below 0.375.
That was not enough: on twelve real hosts, [rests turned an overload into a collapse](where-the-time-goes.md#the-sixth-question). Half of the working nodes must now keep up, too.

Shards are split only when their guests queue in turn. That takes 8 s, since a split can't be undone. The first version halved them once for each 4 s, and was still at halves after 20 s, because each round also waited for its copies. It now goes straight to the size for which the median host has room.

## Figures

These are simulated, with one seed, by `bin/simulate --flat-out 48 --routers 6 --under-way 50 --dearness 12 --millis 1000 --slow-trio 60`. Turns are twelve times dearer than usual, since a simulated second would otherwise take a minute.
A refused start is repeated under its own id. Under a new one it went to another shard, and the rate seemed to stay at 90% with no remedy at all.

| checkouts a second for each host | before | the worst second | after 20 s | after 60 s |
| --- | --- | --- | --- | --- |
| With six routers | 225 | 71 | 176 | 205 (91%) |
| With none | 177 | 47 | 94 | 166 (94%) |

Both pass 85% within 42 s, and earlier builds made 21 splits. The ceiling is 94%, for 45 hosts of 48. We had expected 89%, since some hosts lead an eighth more. Probably a busier host's larger batches absorb that. On `PaperCluster` the same takes 24 copies, most of them of parts.

At the peak, on the simulation's model of the measured machines:

| hosts, and how much slower the trio is | p99 before, ms | from 10 s on | what the directory did |
| --- | --- | --- | --- |
| 600 with 30 routers, 3 times | 168 | 172 to 184 | Nothing. |
| 60 with a tenth of the load, 5 times, on an earlier build | 191 | 265 to 328 | Nothing. The trio was 99% busy, but little waited 10 ms. |
| The same, 10 times | 135 | 158 to 175 | It rested the trio after 4 s, and made three copies. |

Among 18 hosts with a trio three times slower, 20,000 reminders a host at once took that trio ten seconds, and moved nothing. All checkouts finished in those periods. In the last row, 2% of those that began from 4 to 8 s did not end within 1.5 s. The simulated shards are tiny, so a real copy adds its own time.

`checks/finds/slow-trio-is-relieved` stops three of nine real nodes for three quarters of the time, on four crowded cores. Deposits fell from 14,400 to 7,000 a second. The verdicts came after 5 s, guests led all three shards after 7 s,
and the rate was 13,500 to 14,600 again. The trio had its shards back at 136 s, and its copies at 187 s. Every balance was right.

## What went wrong

- **Busy guests were found slow by their partners.** A guest that led double answered late as a follower, and handed its own shard to a partner, which did the same. The directory then rested one of them, and the rate fell from 199 to 110.
  A node that leads for a resting one now takes no such verdict. The directory's own still applies to it.
- **All the guests were of one zone,** because each replaced the same host, and 24 parts did not fit on 15 nodes. Each resting host now gives up one copy.
- **A shard with dear turns made each host that it came to look slow.** A guest is now not judged until it has carried its shards for 10 s. Such a shard can still rest its own trio, and be split.
- **The one sound host of a trio was left to lead for all three,** since no move might leave it under half of its data.
- **A rest was timed in the memory of the directory's leader,** and in one run no trial came when it was due. With a new leader every few minutes, a long rest would never have ended. Its start is now stored.
- **The seeds gave no verdict** when a slow trio was one fault among many: the directory was never 7 s in office. It now comes first, and the other faults begin at the verdict. About one seed in forty gets one.

## What stands in the way

- A trio whose disks are all slow does not queue, and a guest would not help it: each commit waits for one of them. It needs a second copy, and a signal from the logs.
- A host that is up to a third slower keeps its whole share, so flat out it still sets the pace. That needs the capacities of the first option, and shards cut finely in advance.
- The parts never merge. A trio that has been spread keeps 24 shards.
- Flat out, each trial of a trio that is still slow will cut the rate for a few seconds. That was measured only on `PaperCluster`, where an hour still averaged over 88%.

## An independent tester's mixes

Nine to fifteen simulated hosts took 100 writes a second each, at 25 to 60% of a loop, and a first rest lasted 30 s. Each mix ran with one seed. Every write counted once, and no shard was seen without a leader in two seconds running.

| mix | what happened |
| --- | --- |
| A guest dies | **Its shard stayed with a resting host,** since a shard with a silent member did not move before `rebuildAfter`. The backlog then caused three splits on the guest's return. Such a guest is now replaced after 4 s. So a guest's restart costs a copy, unless it is quicker than that. |
| Five slow hosts of fifteen, with five copies and 40 objects a shard | **Nobody rested.** A tick held two or three turns, so each object in turn was taken for a flood, and the queueing read 0 on loops that were 100% busy. More than four such objects now count as load, and the five rest after 5 s. |
| Two relapses on trial | Each cost about 3 s and no copy. One guest had given up its own shard meanwhile, and led nothing afterwards, as a node that has relapsed does for ten minutes. |
| A guest is drained, or returns with an empty disk | Nothing needless was copied or split. |
| Three home hosts, of which one is slow | Two of its shards got guests, and the third stayed with slow hosts away from home. The other two home hosts were full. |
| A trio restarts in turn, and each is three times slower for 12 s | **All three rested, and three shards were split.** A rest outlasts its cause, so the next restart left one host to lead for all. The simulation does not excuse a node's first 20,000 turns, so real nodes need a longer cold spell. Not mended. |
| Handlers take over 10 ms on the slow trio | Nobody rested, probably since slow code is left out of the load. Not mended. |
| One of two or three routers stands still for two thirds of the time | It alone shed, all of its hosts within 3 s. Flat out, two even routers shed nothing. |

## A verdict is only a guess

A tester got [sound hosts rested and split](bugs/costly-handler-rests-sound-hosts.md) with one costly handler, and the restart in turn above did the same. We removed all that a verdict did for good, so the splits described above are gone. They were last in 84efea080.

| flat out, with a trio at a third of the speed: share of the former rate | no rest | rest and split | rest only |
| --- | --- | --- | --- |
| 48 hosts with a shard each, on `PaperCluster` | 33% | over 88%, with 21 more shards and 24 copies | 50%, with 3 copies |
| Nine simulated hosts, in `SlowTrioTest` | | over 58% | 50% |

That is the price: a guest's loop leads two shards. It matters only where loops were over half full, and an operator can still split or drain. The shards of a resting node may now move from a leader that has too many at once, where they used to wait for the verdict that split them.

| telling costly work from a slow host | verdict |
| --- | --- |
| Count turns by each second of the runtime's own time | With few turns that time is mostly commits, so the host still looks slow. |
| Give no verdict if handlers take most of the time | A slow trio would never rest under an application whose handlers always do. |
| The share of its time in which a loop gets no core | It misses a slower processor. |
| **Add the part of its time that it spends in handlers, beyond the typical node's** | Chosen. A slow host is slow at everything, so its part is the usual one. |

A full loop spends less on commits than the typical one does, so its part is somewhat larger even for the same work. That errs towards no rest. Work that is costly outside the application's code, such as very large values in the log, can still cause a rest.
