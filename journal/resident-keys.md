# Resident keys, and the cost of a turn

**The problem.** A checkout has four or five turns, and [the transition log](transition-log.md) allows each about 1.5 CPU-µs. A step cost 2.4 µs in a hot loop. Its key was a row, so every new step also
asked the store for a key that was almost never there.

## Steps' keys

A key is resident at first. It spills to a row when it is five seconds old, when memory is short, or before a split, and then stays a row. The row's encoding did not change, so old keys need no migration.

| question | chosen | rejected |
| --- | --- | --- |
| How does a new step avoid the store? | A counting filter of the spilled keys, at most 768 KiB, made at the first spill. A new leader fills it from the rows, 1,024 at a tick, and asks the store for keys beyond its place. | One count for the shard, as designed. A single saga that waits for a person would have brought the read back for every step. A stored filter would have to be logged and split. |
| Where is the step's message? | In the key, and again in the journal. | A pointer to the journal's entry, as designed. A type's journal may expire while its saga can still be undone. |
| How does a deletion find its object's keys? | In a sorted index, which the first deletion builds and which goes when no key is left. | A scan makes each deletion cost as much as there are keys. A permanent index would cost every checkout. |

A key's record is written when the batch is sealed. So an order's step, whose key is freed in the same batch, logs none, just as its row never was. Our first draft wrote records at once, and would have logged that message again.

## The journal

A batch's entries are still one row, written once. An entry now refers to names that its block already has, counts its time and its previous batch from the block's, and leaves out what is empty.
That saves 24 to 38 bytes an entry before compression. We did this while batches were not compressed, and have not measured what it saves after LZ4.
Old blocks are too many to rewrite. A new block begins with a 0 written in two bytes, which no old block can have.

## Measured

`turn-spike/run` drives one shard's `ObjectEngine` with Tidewell's objects: 4,096 of them, 64 turns a batch, and a store in a hash map. It includes sealing the batch, here without compression. Each column adds one change.

| ns a turn, median (first quartile) | before | resident keys | compact entries | guards | sizes |
| --- | --- | --- | --- | --- | --- |
| A step, and freeing its key | 2,390 (1,742) | 2,061 (1,566) | 1,977 (1,598) | 2,010 (1,762) | 1,829 (1,381) |
| An order's step | 3,182 (2,382) | 3,113 (2,310) | 3,036 (2,152) | 2,994 (2,216) | 2,820 (2,080) |
| An event | 1,843 (1,301) | 1,864 (1,371) | 1,724 (1,230) | 1,769 (1,340) | 1,582 (1,142) |
| A keyed call | 3,653 (3,322) | 3,615 (3,294) | 3,545 (2,717) | 3,436 (2,507) | 3,157 (2,360) |
| A read | 1,088 (795) | 1,053 (781) | 1,052 (737) | 1,062 (838) | 1,005 (685) |
| Setting a reminder and firing it, with 16 in the state | 17,604 (13,817) | 17,566 (16,345) | 17,389 (15,902) | 12,085 (10,004) | 11,108 (8,683) |

The machine had 32 cores and a load of 50 to 80. An earlier run gave 1,800 before and 1,301 after for a step, and 2,705 and 2,875 for a keyed call, so the gain for calls is in doubt.
Separate processes varied by more than most of these gains. So the builds run in one JVM, each in its own class loader, and take turns every 200 batches.

- **Guards.** `turn.now()` proved that it had stack to spare, by recursing 512 frames, though it only lowers a number. That was a quarter of a reminder. Dropping two volatile writes and two thread-local writes from each turn gained nothing that we could see.
- **Sizes.** An object's row and a client's key were encoded at each change to learn their size, and again at the seal. A state is now also written into a buffer that fits it.

| smaller change, by itself | ns before | after |
| --- | --- | --- |
| `SpareStack`, which each read of a collection pays: sums in place of a chain of multiplications | 4,192 | 2,141 |
| Two digits at a time, for a reminder's two turns. An equal build gave 11,948, so the gain is near the noise. | 12,521 | 11,239 |
| A CRC for the fingerprint of running work, for an order's step | 2,891 | 2,774 |
| Asking the objects' idle queues for work | 19 | 15 |

## What is left

A step and an event are near the target. An order's step and a keyed call cost about twice that. We had guessed at allocation, but it was not large in any profile.

| share of a step | % |
| --- | --- |
| Loading the object, mostly misses of the processor's cache | 18 |
| Finding, adding and freeing its key | 18 |
| Decoding, the handler and encoding | 14 |
| `UserCode`, with two readings of the clock | 11 |
| The journal | 11 |
| Sealing | 9 |

A keyed call adds Jackson (9%), two SHA-256 digests (8%) and the search for its key (11%).

**A hot loop flatters all this.** On real nodes with one crowded core each, at 2,500 checkouts a second, loading the object was 63% of a step, and RocksDB alone 48%. Java's hash maps were under 1% of the nodes' CPU there, in all of the objects' code, so we did not write a flat table of keys.

## Planted bugs

| bug | caught by |
| --- | --- |
| `undone-key-not-logged` | Seed 1, `NO_INTERNAL_ERROR` |
| `spilled-key-not-in-filter`, `resident-key-never-freed` | Seed 1, `NOTHING_LEFT_BEHIND` |
| `filter-trusted-too-soon`, `keys-resident-in-split` | `StepKeysTest` |
| `resident-undo-not-needed` | `SagasAcrossBuildsTest` |
