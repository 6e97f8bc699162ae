# Paying for events by the batch

## The problem

An event with a client's key cost [17.6 CPU-µs on three nodes](the-whole-peak.md#an-events-roofline), against a floor of 3.9, and was to cost 8. The plan was to pay for each batch what was paid for each event.

**It now costs 16.8, where the same check gave 18.1 before. The target is missed by far.** The fixes since 0.6.0 had added nothing: two lone nodes at once took 11.6 and 11.7 µs, against 11.5 and 11.8 for that release.

## Measured

`checks/paths/events` ran three nodes of one core, with uneven traffic for 2 million customers, and timed the events from 8 to 14 million. The builds ran side by side on an AMD EPYC virtual machine that ran nothing else.
Each row adds one change. There were three runs, but the first was starved by its host and gave no figure. The check then left out any thread that ended during a run, as a loop's may after a slow sync. It now counts those.

| build | CPU-µs an event | loops | stores |
| --- | --- | --- | --- |
| cd170398e | 18.30; 17.81 | 12.77; 12.82 | 4.17; 3.63 |
| A group's rows and keys are looked up once, and together | 18.07; 16.93 | 12.48; 12.10 | 4.26; 3.60 |
| A key is sought only in the runs that its filter's stage covers | 17.91; 17.83 | 12.34; 12.72 | 4.21; 3.68 |
| A radix sort is given keys' first bytes by the index, and the gateway allocates less | 17.52; 16.70 | 11.94; 11.84 | 4.23; 3.52 |
| A journal's block is compressed once | **17.29; 16.28** | 12.04; 11.78 | 3.92; 3.19 |

Two processes of one build differ by about 3%, so only the whole is shown here, and no single step. Small requests gained nothing, since their cost is that of rounds and commits:

| CPU-µs an event | before | after |
| --- | --- | --- |
| Batches of 10 | 28.5; 31.6 | 29.7; 31.4 |
| Single calls | 102.5; 102.5 | 107.8; 98.4 |

Each change's own gain is therefore from profiles. These are shares of all the CPU at 25,000 checkouts and 200,000 events a second, on three nodes of four cores, from one run before and one after.
Other changes had landed between the two. The first run took 11.0 cores and was overloaded, and the second took 10.3 and passed.

| part | before, % | after |
| --- | --- | --- |
| Reading rows and keys ahead | 2.4 | 2.1 |
| Finding a key absent in its turn | 2.1 | 1.0 |
| Adding keys to the stores' filters | 0.9 | 0.6 |
| Sorting checkpoints. The radix sort itself was another change. | 1.5 | 0.4 |
| LZ4 in the stores | 2.5 | 1.2 |
| LZ4 on the leaders | 2.4 | 2.8 |
| The gateway's groups and frames | 1.7 | 1.3 |

**Checkouts are no dearer.** At 30,000 a second on the same cores of a busy machine, one took 308 and 319 CPU-µs with these changes, and 316 in the one run without them. All three missed a p99 of 100 ms.
Their log grew by 5%, since a compressed journal shares no text with the rest of its batch, and their stores wrote 4% less.

## What we kept

**One look-up.** A key was looked up twice: once to draw its cache lines in, and again in its turn. `Rows.readAhead` now asks the filters and the recent changes for 32 keys at once, and says which no earlier batch has.
The turn then looks only in the open batch. The proof is the open batch's number, so it lapses at the seal, and nothing has to withdraw it. Objects that have no row yet get the same proof.

**Stages that know their blocks.** A window's filter grows by stages, and about one absent key in 400 passes each full one. That key was then sought in each of about ten runs of the index, which cost 0.8 µs an event by 8 million keys a shard.
A full stage takes no more keys, so it now remembers the block before which they all lie, and later runs are passed over. That is held only in memory. A filter that has just been loaded or has just grown asks every run.
We had expected a fifth of the cost to remain. Nearer a half does.

**Sorting without reading.** The index of changes had 32 spare bits beside each hash, and they now hold the four bytes after the key's table. For most tables those are a hash, so a checkpoint sorts its rows without touching their slabs.

**Journals compressed once.** From format 7, a leader compresses a block of 4 KB or more inside its row. The log's LZ4 and the three stores' then pass over it quickly, and neither had to change.
A smaller block stays plain, since it compresses far better with its neighbours. The price is that each read of a large block unpacks it, where RocksDB's cache had held it unpacked. By LZ4's speed in the profile that is about 8 µs for 20 KB. We did not time a page of a journal.

## What failed

Each pair ran at once as two lone nodes, at 60,000 events a second on three cores of a crowded machine, where an event took 9 to 11 µs.

| option | result |
| --- | --- |
| Parsing and hashing 32 bodies in a pass of their own (cade90d0e) | The loop took 9.02 µs against 9.00. Removed. |
| Varints without a loop, and JSON's strings eight bytes at a time (d2971510d) | 8.60 against 8.55. Removed. |
| A radix sort alone | It made the sorting quicker, and reading the keys took nearly all of that back: 0.12 µs against 0.14. |
| Huge pages for the filters | Their misses took 0.22 µs against 0.32, and the whole was no cheaper. It needs native calls, and was not kept. |
| `-XX:AllocatePrefetchInstr=3`; `-XX:UseAVX=2`; `-XX:MaxInlineLevel=15` | 8% dearer; 3% dearer; no change. |
| The JVM's usual limits on inlining | The loop was 6% cheaper, and the compiler twice as busy. [That trade was declined before](tuning-the-engine.md). |
| No compact headers | The loop was 4, 6 and 2% cheaper. Not tried on checkouts, or on the heap's budgets. |

**Our main wrong guess** was that an event's code overflows the processor's cache of instructions, so that running each stage for a whole group would halve it. A body's parse cost the same in a loop of its own.
So the time goes on the instructions themselves, and batching them saves nothing.

**Keys compressed once was not built.** The stores' LZ4 and their copying of keys take 0.4 µs in a profile. Each store would still have to unpack the blocks for their hashes, and the leader to find a repeat.
We put the gain at 2%, for a second stored form of the rows that make a repeat safe. The hops were left alone too, since a request's events for one shard already travel in one frame.

## The roofline

Before is a profile of three nodes, scaled to 18.1. After is a second one, scaled so that the digests and the handler agree, since those did not change. The rows marked with a star did not change either, and keep their first figure.
The least is [as before](the-whole-peak.md#an-events-roofline).

| part, on all three nodes | before, µs | after | least |
| --- | --- | --- | --- |
| Stores: RocksDB's writer and the kernel | 1.8 | 1.7 | 0.5 |
| Stores: folding, sorting and filters | 1.6 | 1.3 | 0.4 |
| Stores: merging the keys' index * | 0.8 | 0.8 | |
| Stores: LZ4 | 0.6 | 0.4 | 0.3 |
| The log's writer * | 1.3 | 1.3 | 0.3 |
| Sockets, TLS and Raft * | 2.0 | 2.0 | 0.4 |
| HTTP, the batch and the gateway | 1.3 | 1.3 | 0.3 |
| Reading and writing the object | 1.4 | 1.5 | 0.2 |
| The body and its two digests | 1.0 | 1.0 | 0.3 |
| The client's key | 1.8 | 1.1 | 0.1 |
| The handler, its state, its guard and its journal | 1.5 | 1.5 | 0.3 |
| Sealing and applying batches | 1.1 | 1.2 | 0.5 |
| Queues, the scheduler, ticks and the rest * | 1.9 | 1.9 | 0.3 |
| **In all** | **18.1** | **17.0** | **3.9** |

## What stands in the way

**The leader's own work for an event is 6.4 µs:** HTTP, the object, the body, the key and the handler. That is four fifths of the target before anything is logged, sent or stored, and no method of it has over a third of a microsecond.
The stores take 4.2, of which we put half down to objects' rows. The other 6.4 is paid for each round, commit and byte.

So 8 needs less to be done, and not the same work in another order. Each of these changes a promise or a format:

- A digest that is cheaper than two of SHA-256, or none for callers that waive the 409.
- One entry to the application's code for both the parse and the handler. Each entry costs about 0.2 µs in clocks, notes and the watchdog.
- Checkpoints of objects that are rarer than those of journals and keys.

All these runs end long before the keys' filters are full. A node of 4 GiB has room for some 150 million keys, which at the peak is a quarter of an hour. [After that](key-blocks.md#measured) each new key costs more than the whole event does here.
