# The transition log

## The problem

A checkout cost about 465 CPU-µs at 20,000 a second, and 67,000 a second on twelve cores allows 120. [The new codec and cheap guards](cheap-guards.md) had removed what could be removed
in place. What was left was spread thin. Running sagas, steps' keys, calls, timers and parcels were all rows, so each was keyed, hashed, encoded, compressed, indexed and deleted, about 60 changes a checkout.
Nearly none of them lived to see a checkpoint.

## The rules

1. **Work is resident or a row, never both.** Resident work is plain objects in the leader's memory, and changes only by small records. Spilling is a record that drops it, and rows in the same batch.
2. **A record has one meaning.** One method writes it and makes the change, and a replay calls that method. It touches no row, runs no application code, reads no clock and draws no random number.
3. **The leader logs images.** An image is the records that rebuild one kind of work from nothing. A replica keeps the last image and the records since as plain bytes, and each checkpoint saves those as one row.

An image is due after four times its own size in records, so images add at most a quarter to them. One is also due after 4 s, because records hold users' data that must not outlive its work.
Each kind spills at 3 MiB, so a new leader replays about 15 MiB of it at the most, whatever is stored or waiting.

Each kind has a stream of its own, and an entry here: [sagas](resident-sagas.md), [calls](resident-calls.md), [steps' keys](resident-keys.md) and [channels](resident-channels.md). Independent streams
let the four be built side by side, each landing on a system that still passed its simulation. There was never a second engine to delete.

**The invariant.** A simulated leader logs a hash of its image among its records. A shadow replays each batch as it is sealed, and every later leader replays from its own replica's store and log. Each must reach every hash.
At first the loop's wrapper did not pass the switch on, so 300 seeds passed with the check off. We found that by reading. Planted bugs now prove that it is on.

## Where it left the first design

The first design is in 7cdb3928. Reading the checkpoint's code with it in hand changed four things. None of the first forms was built.

| first design | what was built | why |
| --- | --- | --- |
| Every replica replays at each checkpoint. | The leader logs images. | [The prototype](takeover-from-a-transition-log.md) measured 3 µs a copy for replays. Images need none, keep sagas' code off the store's thread, and bound a takeover by the running work rather than by the log. |
| A record is also the journal's entry. | They are apart, so an input or a step's message is logged twice. | A journal's entry can expire or be erased before the undo that needs it, and opaque streams can't be cut into blocks. |
| A backup's cut spills everything. | Only a split does. | The checkpoint holds the streams, so a restored leader replays as any other does. |
| A spilled saga is revived. | It ends as rows. | Reviving costs more than finishing. The price is that the rows' code stays, so the runtime grew where it should have shrunk. |

## Compression

We guessed that LZ4 would break even, and left it out (8a0c7a8f). The simulation, which charges for each byte sent, lost a sixth of its capacity: 1,440 a second against 1,730, and undos missed their 100 ms.
A batch's bytes are sent twice and synced three times, so compression came back (9652dfff). On real nodes it costs 5.0 µs a checkout on the leader and 1.8 on the followers. The leader does not unpack its own batch.
The two forms were not timed against each other on real nodes.

## Rounds

A busy shard loop now spaces its rounds, as the clients' loop did. The spacing is the thread's busy share times a limit. These are single runs on three nodes of 4 cores. Those with a star lost over 50 CPU-seconds to the machine's neighbours.

| limit, ms | clients' connections | CPU-µs; p99, ms, at 20,000 a second (9c107125) | the same at 40,000 (19be84c8) |
| --- | --- | --- | --- |
| none | half on their own loop | 415 and 416; 36 and 34 | 262; 672 |
| 0.8 | half | 348; 41 | 242; 133* |
| 1.5 | half | | 229; 363 |
| none | all on their own loop | | 251; 383* |
| 0.8 | all | 350; 57 | 267; 1,540* |
| 1.5 | all | 319; 45 | 250; 760* |

We took 1 ms, and left the connections as they were. That hurt clients who wait for each answer: 64 of them sent 17,900 and 20,100 events a second, against 25,700 and 45,300 with no spacing, and 24,800 and 23,500
with the busy share squared. So a shard loop's spacing now starts when it is half busy, and grows to 1.5 ms. That mends only part of it: 26,400, 18,100 and 26,200, against 24,300, 42,300 and 38,700 with none.
Without spacing, a loop spends whatever it saves on smaller batches, which is why the cost at a fixed rate says so little of the highest rate.
The JVM's full inlining gave 410 against 415 µs. On busy machines its slower warm-up twice tipped the cluster into overload, so the limits stay.

The scheduler asks an idle background queue once a round, where it asked after every slice. That gain was not measured by itself.

## The gain

Searches for the highest rate with a p99 of at most 100 ms, in turns on one quiet machine:

| | checkouts a second | CPU-µs at that rate |
| --- | --- | --- |
| The row engine (7cdb3928) | 23,688; 30,720; 23,688 | 447; 346; 429 |
| 79ff81bb | 38,149; 41,602; 39,838 | 232; 213; 224 |

The median is 1.68 times as high, and 59% of the target. It includes the work on [HTTP](common-http.md) and on [the stores](cheap-rows-and-stores.md).
Each search also overloads the cluster. Its longest gap in service was 1.0 to 2.1 s, against 0.2 to 0.7 s for the row engine, which was offered less. We have not traced that.

## What is left

The prototype of the happy path and daf6f5bd took turns on one quiet machine, at 40,000 a second:

| | CPU-µs | p99, ms |
| --- | --- | --- |
| Prototype | 140, 126, 132 | 26, 23, 28 |
| Skald | 235, 227, 247 | 154, 85, 305 |

So about 100 µs is ours to find, and the rest must come from fuller batches at a higher rate. This is a profile of 9c107125 with spaced rounds, at 25,000 a second on a crowded machine. It misses RocksDB's own threads.

| CPU-µs a checkout | before, at 20,000 | measured | budget at 67,000 |
| --- | --- | --- | --- |
| Sockets, wake-ups and TLS | 138 | 65 | 38 |
| Netty and HTTP | 68 | 24 | 14 |
| Gateway, peers, Raft, scheduler, loops | 56 | 20 | 12 |
| Sagas, turns, calls, channels, journals | 60 | 54 | 22 |
| Values, JSON and the digest | 22 | 16 | 5 |
| Rows, records and LZ4 | 40 | 23 | 14 |
| Stores and the log | 62 | 35 | 14 |
| The JVM and the rest | 19 | 21 | 1 |
| **All** | **465** | **258** | **120** |

- **Our largest wrong guess was that leaving the rows would make the engine's own code cheap.** Each part reached a few µs in a hot loop, and costs about three times that on a node. A saga is touched milliseconds apart, with system calls in between, so we suspect cold caches.
- **Two writes cost 35 µs:** the answer to the client, and the request to the provider. On loopback the sender also pays for delivery, and about a quarter goes on waking the receiver.
- **Light load has hardly moved.** At 500 a second nothing batches. A fifth of the CPU is the log's writer, a fifth sockets and wake-ups, and a tenth the compilers. One thread for all of a quiet node's loops has not been tried.

## Rejected

| option | why |
| --- | --- |
| Tuning the row engine | With its codec, its guards and followers' checkpoints all cut out, it still stopped at 40,000 a second flat out. |
| Running work as a write-back cache of rows | A replay then reads the store, for up to 27 s. |
| Followers that apply every record | It puts 3 µs a copy on the loops, to save 0.3 s once. |
| Logging inputs, and running handlers on every replica | Handlers would have to be deterministic. |
| Keeping whole batches as the journal | States and parcels would be kept for a day, and could not be erased by owner. |
| A binary codec for values | [It would gain about 1 µs](stored-values.md#json-or-binary). |
| Building checkpoints once | [It would save at most 7 µs](cheap-rows-and-stores.md), and let one copy's damage spread. |
