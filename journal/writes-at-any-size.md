# Bounding writes at any size

The grid below was replaced by [routers](routers.md). The budget still holds.
This follows [Peers and liveness](peers-and-liveness.md), and brings back part of [the grid](relaying.md).
**Every rate and wait here is simulated,** from one seed, and not audited.

## The problem

On 100 real hosts, 0.2.0 did a third of 0.1.0's rate. A checkout sends about ten frames to random shards. Among few hosts they share
writes, and among many each takes its own. `WriteBatcher` allowed a loop 2,500 writes a second, but let no frame wait over 10 ms. Beyond
25 peers that limit voided the budget.

`bin/simulate --flat-out NODES` shows it. Each host has one loop and one shard, and 500 checkouts under way. A write costs 100 µs, other
work twice `Costs.TYPICAL`, and a round trip 2.5 ms. The provider answers at once.

| hosts | before: checkouts/s a host | writes a checkout | now: checkouts/s a host | writes | frames | bytes | p50, p99 in ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 2,141 | 0.96 | 2,098 | 1.00 | 2.7 | 2,519 | 233, 376 |
| 100 | 1,405 (66%) | 3.29 | 1,976 (94%) | 1.18 | 11.6 | 3,333 | 252, 364 |
| 300 | 874 (41%) | 7.37 | 1,784 (85%) | 1.49 | 17.2 | 3,753 | 270, 362 |
| 600 | not run | | 1,897 (90%) | 1.35 | 18.3 | 3,565 | 278, 364 |
| 1,000 | not run | | 1,860 (89%) | 1.49 | 20.7 | 3,610 | 293, 381 |

The row for 300 is from before [the fix for collapses](#the-first-design-collapsed-at-600), and before replicas were founded in trios, which
may account for some of the other rows' gain. Clients move in waves, so windows as short as these differ by some percent.

The row for 600 is the mean of two windows of 250 ms, after 500 ms of settling, as in `bin/simulate --flat-out 600`. It had a heap of 22 GB.
That for 1,000 is one window after only 250 ms, as in `JAVA_TOOL_OPTIONS='-Xmx32g -Xmn2g' bin/simulate --flat-out 1000 --millis 250`, and took ten minutes.
The run then filled its heap, so **a thousand hosts have run for only half a second.** At 600, that early window gave the same rate as the later ones.

## The budget

| at 100 hosts, against 2,102 at 12 | checkouts/s a host | writes a checkout | bytes |
| --- | --- | --- | --- |
| No limit on waiting | 1,836 | 1.64 | 2,654 |
| That, with a write every 600 µs rather than 400 | 1,872 | 1.25 | 2,591 |
| 400 µs, but long rounds earn half | 1,939 | 1.32 | 2,569 |
| That, with two hops | 1,871 | 1.42 | 3,393 |

A smaller budget lengthens every wait, even on a loop with time to spare. So only a busy loop gets less. While peers wait, an alarm begins a round
each millisecond, so any longer gap went on work, and earns half. With 60 checkouts under way, the rule changed nothing: 457 a second with and without it.

With no limit on waiting, a client's batch of 200 calls would have waited 67 ms on an idle node. So a quiet loop saves up 256 writes, where it saved 32.

**Undos first** could not mean their lane first. Every step's reply shares that lane, so every peer would be urgent. A channel marks the parcels up to its last undo instead.

## Two hops

We expected to need relays only beyond 100 peers, since they cost 4% of the top rate there. But below the top rate, a frame waits for half a turn of the whole line.

| 60 under way for each host: p50, p99 in ms | 50 hosts | 100 hosts |
| --- | --- | --- |
| Before | 89, 111 | 101, 123 |
| Direct, within the budget | 92, 117 | 133, 167 |
| Two hops | 89, 118 | 91, 116 |

So a node takes routes once 48 peers wait at one loop. It gives them up once each of its frames could have had a write. The node decides, and not each
loop, because a frame would otherwise go to the loop that writes to its peer, and then to the one that writes to the relay.

With `--peak`, p50 and p99 went from 134 and 179 ms to 132 and 169 on 12 hosts, from 98 and 145 to 84 and 132 on 100, and from 52 and 95 to 50 and 95 on 600.

| how to avoid a bad relay | verdict |
| --- | --- |
| Keep frames until the relay confirms them, as 0.1.0 did | Senders already repeat. Not built. |
| Ask the failure detector | It measures silence. A relay whose answers all come 300 ms late is never silent. |
| **A lease,** asked for every 160 ms, which counts only if it comes within 80 | Chosen. A node that is slow or stopping grants none. |

A lease can't show that the relay's link to the receiver is cut. So a sender that has to ask a peer again goes direct to it for 10 s, and tells it to answer directly.
At most 2√N peers are treated so, or one paused node would be told to write to all the others.

A relay's death loses up to 240 ms of frames between healthy nodes. Parcels are sent again after 400 ms, and requests after an inquiry. A call with no idempotency key gets 503.

### The first design collapsed at 600

It did 1,784 a second at 300 hosts, but 859 at 600 and 356 at 1,000, with 3 and 18 probes a checkout. Our reading is that the line fills with hundreds of peers
before the first leases come. The relays wait behind them, peers seem silent and are pinged directly, and the pings keep the line full. Making pings urgent,
which we had thought a help, gave them half of all writes.

Three changes went in together, and were not measured apart:

- The grid's links have a line of their own, which takes turns with the others. Pings are not urgent.
- Frames that are already waiting take the new routes.
- A first ping goes the way of other frames.

After that, 250 hosts that lost every frame for 450 ms were back at their rate within a second.

## Pings

The detector went on counting silence for 160 ms after the last wait had ended, which was just enough to ping. It now counts only while something waits.
A peer that holds a client's waiting request, and sends no answer for 160 ms, is still pinged: nothing else tells it from a dead one.

## One connection

Two nodes had a connection each way, and each acknowledged with writes of its own. Frames in the other direction now do that.

| option | verdict |
| --- | --- |
| One connection for all loops of a pair | Replication would [cross threads](transport.md#a-connection-for-each-loop). Not built. Peers that share shards keep one for each loop, and all others have one. |
| Answer on whichever connection a peer has dialed | It halves handshakes too. But a forgotten copy of a node, with its certificate at another address, could then hear, catch up and vote. |
| **Both dial, and then keep the lower node's** | Chosen. Each end names its process with a random number, and a node moves only to a connection from the process that it reached itself. |

The spare connection ends with a mark, and its reader closes it, so nothing is lost. The gain on real hosts has not been measured.

## Memory

Each link could hold 256 KiB and a frame beyond the loop's share. A quarter of the share is now divided among the cluster's nodes, and the rest is a pool.
A plain limit would let two paused peers take the pool from a healthy follower, so a peer that reads takes room from those that don't.
The pool keeps its floor of 16 MiB for peers that read.

## In CI

A simulated checkout takes about half a millisecond, and a host 30 MB or more. `FlatOutTest` therefore gives hosts a quarter of the speed. At 100 hosts a checkout
then takes 4.5 writes, or 8.3 if the budget is four times too large, and the test allows 6.5. Its 600 hosts have only 60 checkouts under way and run for 300 ms.
That is beyond the budget of writes, but too little to show the collapse above. Run `--flat-out 600` after any change to `core.relay`.
