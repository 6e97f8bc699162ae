# Where the time goes at full size

## The question

Tidewell's peak on 450 one-core hosts had [a p99 of 30 s](scale-on-separate-machines.md#question-7-450-one-core-hosts), and no run on one machine or in simulation
has reproduced it. What do 600 real hosts spend their time on, and why are the last ones last? Only that many machines have the real number of links, first contacts and unequal neighbours.

## The method

No more than 500 machines were to be had, clients included, so **no run had 600 hosts.** Each took the whole peak all the same: 25,000 checkouts and 200,000 events a second, and 2 million reminders,
over 43 million objects. Seven clients of 4 cores each had a shop of their own. The provider spoke HTTP/2, with a median of 50 ms. Hosts had one core, one shard and 3 GiB. Each figure is one run.

The machines were guests 2 ms or more apart, whose speeds differed threefold. Their packets go through a tunnel that runs on their own core. `checks/scale/hosts/run` sampled each every 5 s, which is
the precision of the phases' times, and `checks/scale/hosts/table` added the samples up.

**The limits** are counted from what three nodes need, where everything is batched: 154 CPU-µs for a checkout, 22 for a keyed write and 25 for a reminder. So the peak needs 8.3 cores, under 2% of these hosts.
A checkout must wait for six commits, each a round trip of 2 ms and a sync of 0.5, and for six one-way trips: 21 ms. With routers a trip has two or three legs, which makes 31 ms.

## The table

| | limit | before routers (afc848a5), 462 hosts | with 12 routers of 8 cores, 480 hosts |
| --- | --- | --- | --- |
| **Founding**, from the last process's start until hosts were healthy | 6 s, a JVM's start | Never, in two tries of 489 hosts. It took a directory on larger machines. | 140 s for half and for 90%. All waited for four slow hosts, on which our script had left a training JVM running. |
| **Stocking** 43 million objects: half of the hosts done; 90%; the last | 2 s | 495; 495; 500 s | 90; 90; 90 s |
| Until 90%: computing; sending; stolen; waiting for the disk; waiting for clients, % | | 11; 29; 12; 2; 46 | 24; 22; 9; 2; 43 |
| **The peak:** checkouts that ended each second | 25,000 | 4,100. Three in four were never seen to be accepted. | 25,000. Of 3.6 million, 20 were refused. |
| The typical checkout, less the provider's time | 21 ms | 15 s from its start to its end, on the median host | 220 ms |
| The slowest 1%, in the median period of 10 s, and in the worst | 21 ms | Never finished | 750 ms; 3.0 s |
| Computing; sending; stolen; waiting for the disk; waiting for peers or work, % | 2 | 26; 45; 25; 0; 4 | 31; 26; 10; 2; 30 |
| Of the computing, the JIT compiler, % | 0 | 9 | 8 |
| A host's sockets, and its writes a second | | 2,013; 964 | 23; 497 |
| A commit on the median host, and on the worst | 2.5 ms | 44; 431 ms | 4.4; 95 ms |
| **Reminders:** half of the hosts done; 90%; the last | 0.1 s | 5; 90; over 320 s | 5; 5; 9.8 s |
| Until 90%: computing; sending; stolen; waiting for the disk; waiting for peers or work, % | | 23; 47; 23; 0; 6 | 36; 26; 9; 2; 26 |
| The audit | | It could not end, since one trio never recovered. | Every promise held, with one object in 500 read back. |

"Sending" is the node's time in the kernel, the tunnel and interrupts. The sampler's own few percent are in it too. The first column's hosts were the quickest 459 of 489 and three larger ones, and the second's were not chosen.
The second build also had [receipts that ride](housekeeping.md) and keys in blocks, so the gain is not the routers' alone. The routers computed for 10% of their time, sent for 23%, lost 23% and were idle for 43%.

Stocking has no tail, because each client keeps a fixed number of batches open, and every batch waits for its slowest shard. It measures a round trip, not what the hosts could carry.

## Why the last ones were last

### Before routers: the hosts were busy, and with the network

**A host that all others want is lost for good.** Each host had a connection to every other, and its tunnel took more of the core than its node did. We had guessed at first contacts, but a dial between machines took 9 ms at the median
and 105 ms for the slowest 1%, which is not seconds. The cause is a loop. A host that falls behind is pinged, dialed again and asked through others by all 461 peers, and that keeps it behind.

- At founding, the directory's first host came a minute late. One of its partners then had 6,000 sockets, open or closing, and no idle time, and the three never heard each other. An ordinary host dialed 190 times a second with next to no load.
  Starting the directory first did not help: it stopped leading as soon as the others came.
- At the peak, the slowest hosts made a commit every 5 s and refused up to 1,800 requests a second. The directory split 46 shards, though no host had room for them.
- Seven minutes after the load had ended, one trio still had no lasting leader, 2,000 sockets and no idle time, while the median host was 77% idle. The audit's first pass found 445 reminders unfired in its sample. Its second found none, apart from
  those that it could not read from that trio.

Two of the 500 machines were faulty, and were replaced before the load. A new trio needs all three of its hosts, and no new node is healthy until every shard has a leader, so one bad machine holds up a founding.

### With routers: the hosts wait, and placement makes the tail

The median host was a third idle, and its commits took under twice the limit. Five commits, each with a wait as long for the one before, account for about 45 ms of the 185 that a saga took besides its provider. **So a hop between shards costs about 30 ms, against a limit of 3.**

The last ones were not the machines that lost most time to their neighbours. They were those that the cluster itself kept disturbing:

- Hosts were judged slow 679 times. One that took its shard back led it for 3 to 12 s, took up to 5.6 s over a saga, and was judged slow again. We suspect that it never leads for long enough to compile a leader's code.
- About 60 hosts therefore led nothing at any moment, while their partners led twice their share.
- The directory split 216 shards and moved about 180, under a load that the first 480 carried. Some hosts ended up leading five.

With the Java client, which sends each start to its leader's router, the p50 was 140 to 165 ms and the p99 about 950. A host's loss of power changed neither. A router's raised the p50 to 220 ms for 20 s, and the p99 to 1.5 s in one period.
No checkout was refused or dropped, and the six audits that ended in time passed. A backup that began in that run had not ended after 100 s: it started again when one node lacked its cut.

## The next question

Three remedies followed, none of which one machine can judge: hosts split and take back shards only when that pays, a one-loop node has two compiler threads, and a router spaces its writes by the link's round trip.
We also guessed that a hop waits in the tunnel of its router's machine, so that twice as many routers of half the size would be quicker. What is the tail now, and where does a hop wait?

## The table, after the remedies

This is 815fc108, on 468 hosts that were not chosen, with 23 routers of 4 cores and eight clients. **These machines were better than the last,** a third quicker at the median and with half as much stolen, so we can't say how much of the gain is ours.

| | limit | measured |
| --- | --- | --- |
| **Founding**, from the last process's start until hosts were healthy: half; 90%; the last | 6 s | 12; 12; 32 s |
| **Stocking:** half of the hosts done; 90%; the last | 2 s | 50; 50; 50 s |
| Until 90%: computing; sending; stolen; waiting for the disk; waiting for clients, % | | 25; 17; 4; 3; 50 |
| **The peak:** checkouts that ended each second | 25,000 | 25,000. Of 5.8 million, none was refused. |
| The typical checkout, less the provider's time | 21 ms | 150 ms |
| The slowest 1%, in the best period of 10 s, the median and the worst | 21 ms | 260; 390; 820 ms |
| Computing; sending; stolen; waiting for the disk; waiting for peers or work, % | 2 | 27; 22; 5; 4; 42 |
| The same for the routers | | 11; 34; 10; 0; 45 |
| A commit on the median host, and on the worst | 2.5 ms | 3.1; 8.2 ms |
| A round trip from a host to its router: the median host; 90%; the worst | 2 ms | 6.8; 20; 31 ms |
| The same between routers | 2 ms | 8.0; 14; 22 ms |
| **Reminders:** half of the hosts done; 90%; the last | 0.1 s | Within the first sample for all. The audit's latest was 1.0 s. |
| The audit | | Every promise held, with one object in 2,000 read back. |

The directory split and moved nothing, against 216 splits before. Hosts were judged slow 216 times, against 679 in a run that was longer. No host's mean saga took over 265 ms, where the worst had taken 5.6 s.
A backup took its cut at the first attempt, and the p99 stayed between 330 and 820 ms. It copied about 40 MB a second into one machine's folder, and we stopped it unfinished after 170 s.

**The last ones are now the slower machines.** The three slowest to commit had lost 31 to 36% of their time, and their sagas took a fifth to a half longer than the median host's.

## What stands in the way

The typical checkout takes seven times the limit, and the hosts are 46% idle. So they mostly wait, and the remedy is in how they coordinate.

- **Hops.** A saga took 181 ms on the median host. The provider accounts for about 60 and the commits for about 30, which leaves 90 for four hops or more. Each has three legs. A leg is half a round trip of 7 to 8 ms, and waits
  for its link's next write, which comes every 3 to 12 ms. A router's machine spends three times as long on sending as on computing, so writing more often would lengthen the round trips. What is left is to have fewer legs:
  prefixes remove two hops, and the Java client one leg. Neither was used in this run.
- **Slow routers.** A checkout passes through routers ten times or more, so one that loses 40% of its time touches over a third of the checkouts. A host leaves its router only when that is about 200 ms late. We have not measured how much of the p99 this explains.
- **The compiler.** It still took 6% of each host after three minutes, because a host sees only 50 checkouts a second.

## The third question

The last run used neither prefixes nor the Java client, and had no fault. Do those two bring the p99 under 250 ms? Clients of each kind will run side by side, so that all meet the same machines.
What do a router's death, a host's death, a slow trio and a rolling restart cost among hundreds of hosts? The last two have never been tried, and one machine can't hold a wave of 50 cold hosts.

### The answer

This is fbfee116, on 468 hosts and 23 routers again, since 600 machines were refused once more. The load lasted 490 s. These machines were a quarter slower than the last, and lost twice as much time.
The waits are those of the periods from 170 to 380 s, which include the first three faults. A checkout's id either began with its customer's key or did not, so the hosts carried a mixture.

| clients | p50, ms | p99 of each 10 s, ms |
| --- | --- | --- |
| Prefixes and the Java client | 82 to 132 | 196 to 346, mostly near 250 |
| Prefixes and HTTP/1.1 | 88 to 132 | 216 to 340 |
| The Java client alone | 118 to 211 | 283 to 553 |
| Neither | 126 to 174 | 270 to 442, mostly near 340 |

**Prefixes take off 50 ms at the median and 90 in the tail, and the Java client only 10.** We had expected more of the client. The first two minutes were a half slower than these, as the hosts compiled.
One period had a p99 of 1.9 s for every client's checkouts, but not for events. We suspect the provider's machine, which we did not sample.

| fault | checkouts' p99, with prefixes | batches of 200 events |
| --- | --- | --- |
| A router is killed | 307, 297, then 255 ms | no change |
| A host is killed | 254, then 246 ms | no change |
| A trio gets a third of its cores, for 70 s | 250 to 270 ms. It is 0.6% of the shards, so a p99 hardly sees it. | a p99 of 1.3 s for 20 s |
| **Four waves of 39 hosts and 2 routers restart, 30 s apart** | **1.1 to 1.3 s as each wave returns,** and 340 to 710 ms between | a p50 of 1.2 s and a p99 of 3 to 11 s. Of 100 million events, 10,000 were refused. |

Of 12.6 million checkouts, 6 were refused. The last reminder fired after 1.5 s, and every promise held, with one object in 2,000 read back. The waves were timed by each machine's clock, not by `skald restart`, which would have waited for each to be steady.

## The fourth question

The waves' cost came from [hosts that led while cold](slow-routers.md). Small hosts now warm up before they lead, slow routers shed their hosts, and the directory rests a slow trio.
Only simulation and a few processes have judged those. Does the peak now hold a p99 of 250 ms for ten minutes, and 500 ms through the same faults, with a trio at a sixth of its cores? Does a backup end while one host is starved?

### The answer

This is 9c0f24e2, on 468 hosts and 23 routers, with the same clients. The hosts lost a tenth of their time. **The run has no audit,** for the reason under "The collapse".
So we worked its waits out from the clients' histories and the provider's ledger. Our copy of the ledger ended at about 510 s, and later waits include the provider's own time, about 60 ms at the median.

| seconds | what happened | with prefixes: p50; p99 of each 10 s, ms | without | a call to the provider, mean ms | the rest of a saga, mean ms |
| --- | --- | --- | --- | --- | --- |
| 50 to 190 | The hosts compile, and the reminders fire. | 111 to 175; 253 to 414 | 127 to 178; 307 to 454 | 85 to 99 | 61 to 84 |
| 190 to 310 | Nothing | 89 to 111; **188 to 240** | 113 to 128; 235 to 283 | 81 to 86 | 54 to 59 |
| 310 to 510 | Nothing, in the cluster | 116 to 177; 254 to 610 | 132 to 201; 292 to 651 | 100 to 174 | 53 to 56 |
| 510 to 660, provider's time included | Nothing | p99 of 385 to 659 | 429 to 774 | 96 to 107 | 56 to 61 |
| 660 to 710, the same | A router is killed, and then a host. | 377 to 419 | 429 to 446 | 94 to 98 | 59 to 64 |
| 710 to 780, the same | A trio gets a sixth of its cores. | 1,966; 1,565; then 503 to 710 | 851; 2,506; 1,235; then 753 to 964 | 91 | 64 to 133 |
| 790 to 860, the same | Two waves of 39 hosts and 2 routers restart, 50 s apart. | 360 to 570 | 416 to 754 | 73 | 57 |
| 860 to 910, the same | The second wave returns, and a third stops. | 685 to 1,122 | 712 to 1,138 | 223 to 374 | 59 to 67 |

**The peak did not hold 250 ms for ten minutes. It did for two, with prefixes.** The last column is Skald's part, and without a fault it hardly moves.
What moves is the call to the provider, whose simulated delay has a mean of 63 ms. Everything above that counts as Skald's wait: 20 ms at best, and 110 in the third row.
The provider was one machine with all 25,000 calls a second in its tunnel, and a collector that stopped it 742 times, for 59 ms on average. We did not sample it, so we can't say which of those it was, or exclude the hosts' side of the call.
**We should have measured this in the first run.** The next needs several machines for the provider, and samples of them.

- **The first wave cost little,** where it had cost a p99 of 1.1 s. The later ones can't be judged, since the provider slowed.
- **The slow trio was rested 8 to 10 s after it slowed,** led again on trial after two minutes, and took its copies back a minute later. Its p99 missed 500 ms throughout.
- Another 20 rests were of hosts that we had not slowed, but for one. Hosts were also judged slow 762 times, so that is still frequent.
- **A backup began during the stocking, with one host at a sixth of its core for 70 s.** It had copied nothing after 56 s, and ended after 87 s with all 468 shards and 1.6 GB. So it succeeded, but we did not show that it ends while a host stays starved. [The wait had another cause](timed-cut.md#the-backup-that-copied-nothing-for-a-minute).

### The collapse

At 920 s, calls to the provider began to take seconds, and then to time out, on every host that we looked at. The hosts were 43% idle, and their commits took 3 ms as before. We don't know what began it. The third wave's hosts were returning,
and the provider's ledger had reached 23 million charges. It lasted until about a minute after the load, while hosts dialed the provider again and again.

**Two hosts then drained their backlogs at 5 and 2 calls a second,** though the provider answered in 80 ms and their usual rate was about 50. Six minutes after the load, 636 sagas still waited there, so the audit could not begin.
We suspected that they had learnt their normal rate during the outage. [The cause was another](backlogs-after-outages.md).

## The fifth question

How much of the last run's wait was the provider's? It now has several machines, which Tidewell picks by a hash of the checkout's id, and each is sampled. With that, does the peak hold a p99 of 250 ms for ten minutes,
and 500 ms through the faults? Do backlogs drain, and does a backup end while a host stays starved? A run on twelve hosts of 4 cores comes first. It tries the new scripts, and that target has not been measured on this release.

### Twelve hosts

This is 650aada6, with `loops = 2`, 24 shards and four machines for the provider. The hosts lost an eighth of their time, and their loops were 85% busy. Every audit passed, and no checkout was refused.

| | p50, ms | p99 of each 10 s, ms |
| --- | --- | --- |
| No prefixes, 200 s | 132 to 303 | 301 to 930 in 13 periods, and 1.2 to 11.6 s in 6 |
| Prefixes, 180 s | 82 to 171 | 215 to 504 in 15 periods, and 2.5 to 9.6 s in 3 |

The last reminder was 19 s late. **The seconds were Skald's own doing.** A host that lost a third of its time was judged slow, and handed all its shards to partners that had no room. It was then 13 to 26% busy,
while they were at 98% and refused up to 50,000 requests a second. With three shards on two loops, one loop has twice the other's work. Calls also stayed paced for 25 s at a rate that had been learnt during those refusals.
A full host now [keeps its shards](slow-hosts.md#full-hosts) beside busy partners. The pace is not mended.

### 462 hosts

This is e3aada1a, on 462 hosts and 23 routers, since 600 machines were refused again. Six machines of 4 cores were the provider. Six of the eight clients used prefixes, and half used the Java client. The load lasted 1,210 s.
The hosts lost 6% of their time, so they were among the better machines that we have had.

| | limit | measured |
| --- | --- | --- |
| **Founding**, from the last process's start until the last host was healthy | 6 s | 13 s. The starts were spread over 51 s, and 90% were healthy before the last. |
| **Stocking** 43 million objects: half of the hosts done; 90%; the last | 2 s | 50; 50; 50 s |
| Until 90%: computing; sending; stolen; waiting for the disk; waiting for clients, % | | 25; 16; 3; 2; 54 |
| **The peak, from 240 to 840 s:** the typical checkout, less the provider's time | 21 ms | 59 ms with prefixes, and 84 without |
| The slowest 1% of each client's 10 s, with prefixes: the best; the median; the worst | 21 ms | **109; 133; 317 ms.** One period of 360 was over 250. |
| The same without | 21 ms | 151; 172; 410 ms. Three of 120 were over 250. |
| Computing; sending; stolen; waiting for the disk; waiting for peers or work, % | 2 | 16; 20; 6; 4; 54 |
| The same for the routers, and for the provider | | 10; 32; 12; 0; 45, and 9; 25; 7; 0; 58 |
| A commit on the median host, and on the worst | 2.5 ms | 2.5; 7.1 ms |
| A call to the provider, whose own delay has a mean of 63 ms | 65 ms | 67.5 ms on the median host |
| A round trip from a host to its router: the median host; the worst | 2 ms | 8.7; 12.7 ms |
| **Reminders**, 2 million at 500 s | 0.1 s | Within one sample for all hosts. The audit's latest was 1.5 s. |
| The audit | | Every promise held, with one object in 2,000 read back. All 29.6 million checkouts finished, and 542 of 236 million events were refused. |

| fault | checkouts' p99 with prefixes: the median period; the worst, ms | without |
| --- | --- | --- |
| A backup for 175 s, with one host at a sixth of its core throughout. The hosts were still compiling. | 142; 228 | 180; 261 |
| A router is killed. | 136; 179 | 174; 206 |
| A host is killed. | 121; 147 | 157; 169 |
| Each host of a trio shares its core with two busy loops for 80 s. | 141; 244 | 172; 225 |
| Four waves of 39 hosts and 2 routers restart, 45 s apart. | 168; **2,687** | 212; 274 |

**So the provider had been over a third of the tail.** A call now takes 4 ms more than its delay, where it took 20 to 110. We had blamed hops and slow routers for that part of three runs.

- The worst figure in the waves is of 20 s in which two clients on neighbouring machines had p99s of 0.4 to 2.7 s, while the other six stayed under 230 ms. We suspect those machines, which we did not sample. It counts as a miss.
- The waves were a third of a rolling restart, and were timed by the clock. Batches of 200 events had a p99 of 290 ms in the median period, and 3.3 s in the worst.
- The slow trio was not rested, and did not need to be. It is 0.65% of the shards, so a p99 says little about it.
- The backup copied 8.8 GB of 462 shards. The command itself was the limit, with its four cores full at 50 MB a second, because its launcher left it only the quick compiler.
- The provider never failed, so this run says nothing of the mend for slow drains.

**The last ones** were the hosts that lost a quarter of their time or more, and those that had just taken a shard back. Hosts were judged slow 854 times, and nobody had slowed most of them. Three in four of the last run's verdicts came with
over a quarter of the host's time stolen, so they are mostly right, and each costs little at this load.

### What stands in the way now

The typical checkout takes 2.8 times the limit with prefixes, and 1.9 times the 31 ms that routers allow. The hosts are 58% idle. The reservation takes 27 ms, which is two commits of 2.5 ms and two trips of three legs each.
A leg is half a round trip of 8.7 ms, where the bare network needs 2. The rest of it is the tunnel and the wait for a link's next write, and a router's machine already spends three times as long on sending as on computing.

## The sixth question

Does that mend take the seconds out of the twelve hosts' tail? Are the default three loops better there than two?

### The answer

Both runs had three loops and 36 shards, and each had new machines, so **they don't isolate either change.** We had meant to try two loops as well, and spent that run on what the first one showed.
Each sent 150 s without prefixes and then 150 s with them, and each half had 2 million reminders.

| build | p99 before the first reminders, ms | with them | the half with prefixes | the last reminder |
| --- | --- | --- | --- | --- |
| 924de03e | 291 to 422, after a first period of 1.5 s | 16 s and more, for a minute | Seconds throughout, and 5% of checkouts were refused | 87 s |
| 0d397bef, which rests no node while most can't keep up | 500 to 692, after two periods of up to 3.9 s | 1.8 s at worst | 432 to 946, and up to 3.8 s with the reminders | 16 s |

**Placement by speed made an overload into a collapse.** In the first run three hosts had under half the speed of the best, and led nothing. The other nine were about 90% busy. When the reminders came, the directory rested two more,
split their shards and copied the parts. No guest had room, so one host was left to lead ten shards, and later another. The rule had compared speeds, and taken for granted that the work would spread evenly and at no cost.
The directory now gives no rest, and splits nothing for one, unless half of the working nodes keep up. In the second run it gave one rest and made three splits. The price is that a very slow trio is not relieved during a general overload.

The second run's hosts were slower at the median, 15 against 19 by the sampler's sum. Its audit passed, and 35 of 8.1 million checkouts were refused. Two of the first run's four audits failed one rule, and that was the verifier's fault:
it recorded the Java client's "outcome unknown" as a status of 500. Every rule on money, stock and events held.

**Twelve such hosts miss their target, and are too few.** The node gets 39% of each machine, since the tunnel takes 23% and neighbours 14%. The loops then have no room for a slow partner or for reminders.

The simulated 48 hosts with a [slow trio](slow-trios.md#figures) now do 177 of 224 checkouts a second after a minute, which is 79%, and moved between 77 and 87% in the last 25 s. They had reached 91%.
The first 41 s are the same to the digit without the new rule, so an earlier change did that, or chance: it is one seed. We did not trace it.
