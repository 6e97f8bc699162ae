# Relaying through a grid

The grid and the pacing below were [replaced](peers-and-liveness.md) in 0.2.0. The measurements on real hosts, and the part on small parcels, still hold.

## The problem

Throughput for each 8-core host fell from 7,300 checkouts a second at 6 hosts to 3,300 at 25. Every loop wrote to every
peer, so a write carried less and less. Also, a cut between only two nodes stalled every saga whose messages crossed it.

On 22 hosts of 4 cores, flat out, a host made about 10,600 writes to peers a second, or 3 for each checkout (1 with the grid). In one host's
profile, those writes were 11% of the JVM's samples, and polling and reading sockets 14%. That understates it: the kernel's
and the tunnels' share of each packet is outside the JVM, which used only 1.5 of about 3 busy cores.

## Options

Flat out on 4-core hosts, with 600 checkouts under way for each. One audited run each, at 067fafc.

| checkouts a second | 6 hosts | 12 hosts | 22 hosts |
| --- | --- | --- | --- |
| Each loop writes to each peer at once | **34,800** | 50,000 | 77,700 |
| One loop for each peer gathers the node's frames, and paces its writes | 31,800 | **60,600** | 92,800 |
| The same, through a grid | | | **94,600** |

The first row includes the pings described below, about 0.2 frames each way for a checkout at 25 nodes in the simulation. So it
is a little slower than the code before relaying, which was not run on these hosts.

Bold is what runs now. The three are one mechanism with two thresholds: a single row is a grid, and a small cluster skips
the gathering. Sizes from 7 to 11 were not measured, so the first threshold is known only to lie between 6 and 12.

**At 22 hosts nearly all of the gain is from gathering and pacing, and not from the grid**, which we had expected to be the
cure. The grid is no faster there than the noise between runs, and sends most messages twice. It stays because a row's wait
grows with N and the grid's with √N: by the rule below, a host of three loops among 100 would write to each peer every 20 ms
in a row, and every 4 ms in a grid. It also bounds connections. That is arithmetic: [100 hosts](separate-machines.md#a-hundred-hosts) have run only as a grid.

With 25 nodes in one JVM on 12 cores, over loopback, the grid took writes from 6.7 a checkout to 3.3, and the rate from
18,100 to 19,900.

Not built:

| option | why not |
| --- | --- |
| A grid for each loop, with no hand-offs between loops | As many times the links as there are loops, so as many times the wait. |
| Relaying parcels but not requests | Two writes for each forwarded request would remain, and a connection to every node. |
| Relaying in the transport | The simulation would not test it. A third of its seeds now lay even three nodes out as a grid. |
| Relaying replication | Its peers are few already, and every commit would wait longer. |

## Pacing

After a loop has written *k* bundles it waits *k* × 0.6 ms. So a quiet loop never waits, and a busy one makes at most about
1,700 such writes a second at any size. Without a wait, a relay would fan each bundle out at once and save nothing.

We guessed that a shorter wait would help latency where there are cores to spare. At the peak on 12 hosts, 0.15 ms gave a
third more writes, slower commits, and a median of 80 to 96 ms against 70 to 78. On 100 hosts flat out,
1.2 ms saved a quarter of all writes to peers. It gained 6% while slow hosts were refusing starts, and nothing once they were not.

## Failures

A relay is a new way to lose a frame between two healthy nodes. A link in use asks for a pong every 150 ms. After 300 ms of
silence, or a broken connection, frames take another neighbour, preferably one in line with their destination. They may
visit three relays. The same rule takes a small cluster's frames around a cut link.

With 600 nodes a node has 48 neighbours, and little for each, so nearly every bundle drew a pong. At 5 checkouts a second, a node made
650 writes. It now pings 100 times a second at most, so each of 48 links every 480 ms, and allows that much silence. That left 540
writes at two thirds of the load, on less crowded machines, so the gain is not proven. The transport's own acknowledgements, up to ten a
second on each connection, are not in those counts.

- **Both directions use the same relay**, so a gateway that finds it dead knows which of its requests to send again.
- **That was not enough.** The repeated request arrived by a detour, and its answer went to the dead relay, which the leader
  had had no reason to doubt. The read took 1.6 s. A link now keeps its bundles until the next pong, and sends them round
  the other way if none comes, all but requests, which may not repeat.
- **Pinging idle links** would also have cured that, but an idle node's cost would grow with the cluster.
- **A node that is stopping** tells its neighbours first, so a rolling restart loses no call.
- **A detour reorders parcels,** and the receiver drops those that come early. It used to forget the gap once the overtaken parcel
  came, and the sender ignored requests for 50 ms after sending again. In the simulation, a channel then gained one parcel
  in 400 ms. The receiver now remembers the highest that it dropped, and the sender heeds any request that shows progress.
- **Silence is counted in ticks**, or a node that had been paused would blame all its neighbours.

What a relay holds when it dies is lost, and is sent again from its source: a parcel after 400 ms. A node that is not a dead
leader's neighbour no longer sees its connection break, and learns of it from silence.

## Reports to the directory

Reports and their answers are relayed once there is more than one row. The directory's leader then has about 2√N links for
them, and not N, and a new leader need not shake hands with every node. In a single row it has those links anyway, so they stay
direct, and an idle small cluster sends no bundles or pings.

Marking both kinds as relayed was not enough: the agent sent on the bare loop, past its courier, so only the answers were relayed.
`RelayTest` showed that by counting the leader's links.

## Small parcels

Commits stay as frequent as the cluster grows, but parcels shrink to one message, each with its own rows and receipt. In
the simulation, at 2,000 checkouts a second for each node, a checkout cost 3.7 parcels and 1.7 receipts on 6 nodes, and 5.2
and 4.0 on 25. From 25 real hosts to 100, the profile grew most in folding those rows at checkpoints, sealing them, and visiting
each busy channel at every tick.

Beyond 24 receipts a tick, a shard now lets them wait up to 100 ms. On 100 hosts that saved about 3% of the bytes for a checkout, and no
gain in rate could be told from the noise.

A parcel then made up to five changes to rows: itself twice, its channel twice, and the receiver's mark. Among 100 simulated nodes
those were 22 of a checkout's 36 changes.

| option | verdict |
| --- | --- |
| Keep the parcel in its channel's row | Among 100 nodes a channel has several parcels unconfirmed, and each would be written again with the next. Not built. |
| Don't write the channel's row for a new parcel, and find the later parcels when loading | In a trial, 30.6 changes and 8% fewer bytes in the log. Part of the next. |
| That, and one row for all of a batch's small parcels: a **sheet** | Chosen. |
| Every parcel on a sheet | One silent receiver would keep all that its sender had sent to anyone. |
| Sheets for marks too | Five changes a checkout remain there, but of 12 bytes each, and they have no end at which to be deleted. Not built. |

A sheet is deleted with the last of its parcels. A parcel gets a row of its own, as before, once it passes 512 bytes or its channel
has 64 on sheets, so nothing is ever copied, and older data needs no conversion. A channel's row is still written at each receipt, so
a new leader knows which of a sheet's parcels are done with.

- **The receiver splits:** both channels hold the same places on the sheets.
- **The sender splits:** the upper half needs each channel's count, and the sheets are not its own. So the last batch before a split
  brings every busy channel's row up to date.

These figures are **simulated**, for each checkout, before → after. Nodes had one loop and one shard, and took 1,000 one-line checkouts
a second with no card; the three had 12 shards and took 10,000 each. Frames took 3 ms, and checkpoints came every 4 MB. The changes were
counted by a temporary edit to `Rows.seal`. CPU is the whole simulation's, less its store's sorted map, in two runs side by side.

| nodes | changes to rows | of them, for channels | bytes of log | rows checkpointed, on three replicas | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 3 | 17.9 → 14.7 | 5.3 → 2.0 | 620 → 592 | 8.0 → 7.6 | 72, 78 → 76, 77 |
| 25 | 29.1 → 19.2 | 15.3 → 5.4 | 841 → 748 | 9.3 → 7.6 | 147, 149 → 146, 152 |
| 100 | 35.8 → 21.1 | 21.9 → 7.2 | 933 → 798 | 9.4 → 5.7 | 197, 200 → 188, 194 |

From 25 nodes to 100, a checkout now gains 1.9 changes and 50 bytes, where it gained 6.7 and 92. **The CPU saved is about 4% at 100
nodes, and within the noise below that.** [The one run on 100 hosts since](separate-machines.md#a-hundred-hosts-again) could not show whether that helps.

A first measurement said 10%. The simulation's log is so small that it forced a checkpoint at nearly every batch, which made each
change far dearer than it is.

## What is left

Detours use only the grid's links, while replication is direct. [The final check](final-check.md) cut one of 14 nodes from all but a peer outside its row and column. It kept its
shards for the 40 s, and nobody could reach them. A leader that hears none of its neighbours should probably hand over. That is not built, and the manual states the limit.

Each busy channel is still visited at every tick, for 2.3% of the simulation's CPU at 100 nodes. Visiting a fifth of them each time
would save most of that, but a sender would follow a new leader up to 80 ms later. Finding a parcel's mark took 4%.
