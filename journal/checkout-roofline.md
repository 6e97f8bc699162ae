# The roofline of a checkout, and why guards and journals stay

## The problem

The targets for three nodes of 4 cores, at a p99 of 100 ms, were 80,000 checkouts a second through the Java client with HTTP/2 to the provider, and 55,000 over HTTP/1.1.
[Experiments](what-raises-the-rate.md) had gained 18% by removing the journals and the guards around the application's code, so we expected 6% from thinning them.

## Guards and journals

| share of all CPU, %, with the Java client | before | after |
| --- | --- | --- |
| Reading from `/proc` how long the loop has waited for a core | 0.7 | 0.2, since the file stays open |
| All guards: those readings, the clock, fingerprints, the watchdog's marks and the record of slow code | 2.6 | 2.2 |
| Appending to journals | 2.2 | Unchanged |

**That is a fifteenth of what we expected.** The 18% was a ratio of rates at a fixed median wait, which multiplies any saving. And most of what journals cost is their bytes, a quarter of the log's, as they are
compressed, sent and stored three times. Every one of those bytes is shown to whoever reads a journal.

| option | verdict |
| --- | --- |
| One guard for a run of turns | The watchdog and a dead process must name one culprit, so marks and fingerprints stay for each turn. Only the clock could be shared, and that is 0.6%. |
| A filter in front of the record of slow objects | Each pause of the process adds an object to it, so the filter would soon be full. |
| Fewer entries for each saga | It would take steps out of journals that users read today. |

## Where a checkout's time goes

Threads were timed on a quiet machine, at 78,000 a second with the Java client and at 56,000 over HTTP/1.1. The loops' time is divided by a profile of a smaller cluster. The floor is an estimate, for this design in Java.

| CPU-µs, on all three nodes | Java client and HTTP/2 | floor | what sets the floor |
| --- | --- | --- | --- |
| Sagas, objects, calls and channels | 20 | 12 | Each of a saga's transitions misses the core's cache |
| Rows and records | 14 | 8 | Encoding and indexing each change once |
| The application, and its JSON | 14 | 12 | Its messages, states and answers |
| HTTP/2 and the clients' streams | 14 | 6 | HPACK |
| Raft, gateways and peers | 10 | 5 | |
| Scheduling and rounds | 10 | 4 | |
| The kernel's sockets and wake-ups | 9 | 6 | |
| LZ4 and TLS | 8 | 7 | A kilobyte to each of two followers |
| Guards and journals | 6 | 5 | |
| Stores | 16 | 8 | Building each file once |
| The log's writer | 6 | 5 | |
| The compiler, the collector and the rest | 10 | 2 | |
| **All** | **137** | **80** | |
| Over HTTP/1.1, with two exchanges of their own | **192** | **125** | Two sends and two reads, of which a send is about 18 µs |

Nodes use about 10.8 of their 12 cores flat out, and a p99 of 100 ms holds up to about 85% of that. So 137 µs allows 67,000 a second, and 192 allows 48,000. The targets need 115 and 167 µs.
The floors would allow 115,000 and 73,000, so both paths are within twice their limits. Disks and the network are nowhere near theirs: a node logs under 100 MB a second. [The whole peak](the-whole-peak.md#the-disk-is-a-suspect) may be another matter.

## What stands in the way

The profile is flat. No function takes more than 3%, and that one is LZ4, whose quicker settings [gained nothing](overlapping-cache-misses.md). The largest single item is the stores, which build each file three times.

Only the compiler could lift all rows at once, so we tried its limits again, on the three nodes of one cluster under the same load:

| a node's flags | its loop's µs, once warm | its compilers' seconds |
| --- | --- | --- |
| Ours | 302 | 18.4 |
| The JVM's usual depth of inlining | 300 | 18.5 |
| All of its usual limits | 298 | 42.6 |

On the quiet machine the last saved shard loops 2 to 5%. That does not repay what [a cold node](cold-nodes.md) would lose.

The log's writer spends about a sixth of its time writing the file's inode, on a file system without a journal. That is under 1% of a checkout at these rates, and we left it.

## With a core for each loop

[Dividing the cores](a-core-for-each-loop.md) removed most of the waiting, so nodes now meet the p99 with 10.3 to 11 of their 12 cores in use. Threads were timed on a quiet machine at 54,500 a second over HTTP/1.1.
The shard loops' time is divided by a profile of a smaller cluster, and the floors are the estimates above.

| CPU-µs, on all three nodes | measured | floor |
| --- | --- | --- |
| Turns, with their JSON, rows and journals | 57 | 37 |
| Sealing, compressing and following batches | 27 | 12 |
| Peers, TLS, rounds and ticks | 31 | 10 |
| The call to the provider, mostly one send | 24 | 24 |
| The client's request and its answer, on the client loop | 37 | 27 |
| Stores | 15 | 8 |
| The log's writer | 9 | 5 |
| The compiler, the collector and the rest | 7 | 2 |
| **All** | **207** | **125** |
| With the Java client and HTTP/2, at 80,000 a second | 136 | 80 |

Eleven cores allow 53,000 a second at 207 µs, and 81,000 at 136. The floors would allow 88,000 and 137,000, so both paths are within twice their limits.

**CPU now stands in the way, and over HTTP/1.1 so does a cliff.** At 51,664 a second the p99 was 65 ms, and at 53,951 it was 1.5 s. Once waits pass about 45 ms that driver runs out of connections and polls, which adds to the load.
A checkout's cost is no lower than before: the profile is still flat, and its two sends are the kernel's. Collections pause a node for 9 to 10 ms, a little less than once a second.

We did not try one mark for each pair of shards in place of each step's release, or a parcel that goes straight to its shard's loop.
