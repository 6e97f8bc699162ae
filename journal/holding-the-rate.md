# Holding the highest rate

## The problem

Three nodes of 4 cores had passed 47,000 to 49,000 checkouts a second, with a p99 of 100 ms, in steps of 8 s. No such rate had been held for longer, and the target is 50,000 for five minutes.
A store's first compaction comes after about five million checkouts, so no search had met one.

`checks/scale/where` gave the tables below. Runs of five minutes were not audited unless we say so, since the outside driver then reads for another three.

## Where the time goes

This is one run of 84efea080 at 42,000 a second, on a shared AMD EPYC virtual machine whose other cores were busy. It fell behind while it was cold, and its host then took away up to three cores.

| | 0 to 90 s | 100 to 160 s | 200 to 250 s | 255 to 300 s |
| --- | --- | --- | --- | --- |
| What it did | Fell behind | Caught up | Compacted | Kept up |
| Checkouts ended a second | 38,800 | 46,900 | 42,100 | 42,000 |
| HTTP requests a second | 83,100 | 100,700 | 44,500 | 43,400 |
| p99, ms | Seconds | Seconds | 69 to 167 | 73 |
| A saga's mean time, ms, of which about 63 are the provider's | 210 | 140 | 94 | 88 |
| A commit's mean time, ms | 7.6 | 3.9 | 1.9 | 1.6 |
| Shard loops, cores on all three nodes | 6.38 | 7.19 | 6.85 | 6.78 |
| Client loops | 2.25 | 2.34 | 1.43 | 1.39 |
| The log | 0.41 | 0.48 | 0.52 | 0.52 |
| Checkpoints | 0.92 | 1.01 | 0.83 | 0.79 |
| Compaction | 0 | 0.30 | 1.27 | 0.52 |
| Compilers, the collector and the rest | 0.61 | 0.31 | 0.21 | 0.18 |
| **In all, of 12** | **10.6** | **11.6** | **11.1** | **10.2** |
| Taken by the host, of 18 with the driver's | 1.9 | 0.1 | 0.1 | 0 |
| Shard loops waiting for a core, in cores | 1.34 | 1.10 | 0.68 | 0.61 |
| Pauses of the collector, ms a second on all three | 57 | 41 | 26 | 18 |
| The disk: MB written a second; a write's mean ms | 291; 0.4 | 313; 0.2 | 336; 0.2 | 276; 0.1 |

**The limit.** A checkout takes 183 CPU-µs flat out, and compaction added about 11 over this run. So twelve full cores would carry 62,000 a second. A checkout's [roofline](checkout-roofline.md) is about half of that cost.

**The machines compute, and don't wait.** The loops were blocked in the kernel for 1% of their time. Neither the log's segments nor the heap showed any trend: pauses stayed at 7 to 16 ms, every 1.5 s.
What five minutes add is compaction, from the 100th second on. All 27 stores reach their 32 runs together.
