# Slow routers, and what a hop waits for

## The problem

[468 real hosts](where-the-time-goes.md) took the peak with a p50 of 150 ms and a p99 of 390, while they were 46% idle. Their samples showed three things.

- **Slow routers stay slow.** Five of 23 lost 21 to 41% of their time for the whole three minutes. Their round trips were 18 to 21 ms, against 7 to 10 for the rest, and so were their hosts'. In a second run it was six to eight.
  Nobody left them, since that took 200 ms. Seven checkouts in ten passed through one.
- **Leaders change all the time,** about twice a second. Each of 490 nodes found each change for itself, by a redirect or by 640 ms of silence.
- **Collections and lost packets are not the cause.** A host collected twice in three minutes, and repeated one packet in ten seconds.

We had also counted a leg's wait twice: the beacons' round trip already includes it.

## A simulation of those machines

`--machines MEASURED` charges for reads and rounds too, and steals time as those machines lost it. At full size it gave 119 and 207 ms, and 946 writes a second for each host, where the real ones made 1,003.
A quarter of the size gave 116, 217 and 946, so we used that. **It is kinder than the real machines,** since it has no compiler, no slow clients and no bursts of theft. Compare its rows only with each other.

```sh
bin/simulate --peak 120 --routers 12 --router-loops 2 --checkouts 6400 --events 51200 --machines MEASURED --millis 3000
```

A checkout waits for 16 legs and six commits, in six like stages. These are a stage's mean parts in ms, before routers shed anything.

| part | before | on the beat |
| --- | --- | --- |
| Waiting for the write to the host's router | 0.3 | 0.2 |
| Waiting for the write between routers | 2.2 | 1.7 |
| Waiting for the write to the receiver | 2.2 | 4.4 |
| Waiting for the batch to be sealed | 3.6 | 1.0 |
| Three trips | 3.0 | 3.0 |
| Three readers that are busy or stolen | 3.6 | 3.5 |
| The commit | 4.9 | 4.9 |

## What each change gave

Each row is one seed and 3 s of arrivals, and is not audited. A p99 varies by about 10 ms between periods. The switches are in 524174c6.

| | p50, p99 in ms | a host is busy | writes a second for each host, routers' included |
| --- | --- | --- | --- |
| Before | 118, 221 | 42% | 966 |
| Shedding, with no beat | 112, 180 | 43% | 920 |
| The beat, with no shedding | 113, 216 | 39% | 866 |
| **Both** | **105, 174** | 40% | 828 |
| Both, during a rolling restart | 106, 183 | 39% | 828 |
| Both, with prefixes | 69, 126 | 39% | 799 |
| A beat of 5 ms | 101, 167 | 47% | 1,012 |
| A beat of 12 ms | 115, 180 | 34% | 691 |
| Steps and replies go straight to the receiver's router | 95, 155 | 46% | 1,019 |
| Steps and replies wait 1 ms, like undos | 89, 149 | 50% | 1,220 |

The last two are a real trade-off. We chose the CPU: the slowest real hosts were only 16% idle, and one that has just restarted is not idle at all. Two legs also need a link from every host to every router.

### Shedding

**The router decides, and not its hosts.** A host has ten samples a second of two routers, and its idle spare always looks quicker. All of a router's hosts would also decide at once. A router has 220 samples a second,
knows the median router's delay, and can let its hosts go one by one. It sheds all in 2 s while it takes half as long again as the median, and regains them in 30 s while it takes under a quarter more.
Clients already leave a node whose health says `behindRouters`, so none needed a change. A move can reorder frames, as a change of router always could, and parcels' numbers put that right.

Three first attempts failed in the tests.

- A router judged itself by its own questions. It asks only while it runs, so a router that stood still for two thirds of the time could look sound. It now goes by what the others measure of it.
- Its rates were counted in ticks, of which a stolen router has half as many.
- One pause of a second lifted the mean enough to shed hosts. A sample now counts for five times the mean at most.

### The beat

A frame waited for its router's next write, and then for its shard's next commit. Now the host tells its router how far apart it wants commits, and commits each bundle as it comes. Pings and a host's beacons start no write of their own.
**We expected 15 ms, and got 6.** The two waits were not independent, and the provider's answers still come off the beat. The larger gain is that a router writes to each host half as often.

### Announcing leaders

A new leader tells its router, which tells every node within 30 ms. In the rolling restart above that made no difference that we could measure: 182 ms without it. An earlier pair of runs gave 160 against 172.
Among 120 hosts each pair speaks four times as often as among 468, so they learn sooner by themselves. We kept it for a host that loses power, whose every sender would otherwise wait out its own 640 ms.

### Leading from the best host of each trio

We thought that three shards on one beat would share their commits' writes, and avoid the stolen hosts. With more theft than above, it took the p50 from 108 to 120 ms and the p99 only from 199 to 190, since those hosts were then 56% busy.
Relieving only the hosts that lose over 12% gave 109 and 174.

## The rolling restart

On the real hosts, each wave of 39 hosts and two routers took the p99 to 1.1 to 1.6 s. We suspected the routers, but they warmed up for 15 s before they took anybody, and the median round trip stayed at 8 to 15 ms.
**The hosts were cold.** Their logs were too quiet to make them warm up. Each led again 7 to 12 s after its start, with no idle time, and its sagas took up to 2 s.

`skald bench restart` with two routers failed 2,232 requests on four crowded cores, nearly all with 429. All the long waits fell in the first host's restart, and the routers' own restarts did not show in the p99.

## Tried with routers for the first time

| what | outcome |
| --- | --- |
| The TypeScript and Python clients, while a router is killed | Every purchase counted once. |
| An upgrade from 0.5.0, then routers, then a deploy, under load | No fault (`routers-through-upgrades`). |
| `assume-lost` while a router is down too | It asks for that router to be named. Both nodes then rejoined (`routers-through-assume-lost`). |
| Undos on twelve overloaded hosts, simulated | 190 ms from the refusal to the answer, and 249 without routers. |
| `routerchaos6`, seed 61005 | It held, in one run. |

The test of undos found that the simulated provider had never declined a card. So the simulated figures of earlier entries have no undos in them, and nor has the table of a stage's parts above.

## What stands in the way

**A host's share is still about a third of a core, against a target of 20%.** `skald bench share --hosts 6 --routers 2` ran on four crowded cores, twice before this work and four times after it. Every audit passed. The waits varied twofold with the machine's other load.

| each host and second | before | after |
| --- | --- | --- |
| A host's share | 32 and 34% | 28, 33, 33 and 33% |
| The routers' share | 11 and 12% | 8 to 9% |
| The routers' writes | 330 and 366 | 193 to 215 |

So the beat relieves routers, and we could measure no gain for hosts. A host's profile is flat. A fifth of its loop's time is in the JVM's own library, which we put down to code that is not fully compiled yet. With 1 GiB, its watchdog wakes 400 times a second and takes 3 points.
Only a longer beat would clearly help, and each millisecond of that adds over two to the median wait.

**Flat out, the target of 85% is missed.** Twelve simulated hosts each end 2,276 checkouts a second. Among 99 each ends 1,693 with five routers of 4 cores, and 2,012 with six, which is 62 and 71% for each core.
The routers are the limit, at about 120 µs a checkout. That price is the simulation's guess, and we have not measured a real router flat out.

A cluster of 99 with no routers is slow because its 98 peers take turns at the budget of writes. A larger budget would swamp hosts whose writes are dear. So `init` and `add-node` now refuse to go beyond 64 nodes with no router, unless they are told to.
