# Cheap guards, and what the new codec saved

**The problem.** 0.3.0's fixes added about 90 CPU-µs to a checkout. Two thirds were the codec's read-back and four digests. The rest were guards around the application's code.
We expected [the new codec](stored-values.md), one digest and cheaper guards to bring a checkout to about 370 µs.

| guard | was | is |
| --- | --- | --- |
| `SpareStack` | It recursed 512 frames whenever a plan read a result. | A saga keeps its latest result in memory, so the next stage does not enter the shard. |
| `CoreWaits` | It read `/proc` every 5 ms. | Every 20 ms, and after a slow run. Such a run may be forgiven waits from those 20 ms. |
| `OutgoingHeaders` | Two regular expressions. | Two loops. |

We left followers unpacking each batch to find one table's rows. Ending that takes a flag in the batch's header, which [the transition log](transition-log.md) replaces.

## Measured

At 20,000 checkouts a second on three nodes of 4 cores, with the builds alternating on a 32-core AMD EPYC virtual machine. The runs marked * lost over 10 s of CPU to their host.

| comparison | CPU-µs a checkout | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Before the guards (cf64a31b) | 502*, 460, 512* | 38, 20, 52 | 109, 54, 2,449 |
| After them (6efb6d73) | 466*, 453, 471* | 23, 18, 33 | 86, 48, 98 |
| 0.3.0, profiled | 571*, 490, 506 | 235, 29, 33 | 7,737, 89, 101 |
| The codec, the digest, the guards and the new keys (47d90167), profiled | 469*, 463, 465 | 23, 20, 21 | 76, 64, 59 |

The guards' own gain is inside the spread. The quiet pair differs by 7 µs, and the profiles agree with that.

| share of the profile, %, in the quiet runs | 0.3.0 | now |
| --- | --- | --- |
| JSON, values and digests | 12.8 | 4.8 |
| `core.context`, which has the guards | 2.6 | 1.3 |
| `CoreWaits` and `OutgoingHeaders` | 1.0 | 0.2 |
| Reads of the store | 4.6 to 5.6 | 6.8 |
| System calls on sockets | 24 | 30 |
| Netty | 10.4 | 11.9 |

## Why it is 465 and not 370

The code that we aimed at lost about 55 µs. But at a fixed rate, a loop that is less busy makes smaller batches and more writes, and sockets took 18 µs of that back. So CPU at a fixed rate
understates a saving, and the waits show it better: the median fell by a third. The look-up of [each saga's id](names-used-once.md) added about 6 µs. The estimate had also started from a machine on which 0.3.0 cost 460 to 480.

## The highest rate

With a p99 of at most 100 ms, alternating. A first set of six runs is left out, since the host took up to 980 s of CPU from a run, and gave 8,375, 4,567 and 9,133 for 0.3.0 against 709, 11,844 and 3,840.

| build | checkouts a second | median |
| --- | --- | --- |
| 0.3.0 | 8,375*, 19,075, 17,492 | 17,492 |
| 22d032c8 | 17,492*, 26,976, 22,684 | 22,684 |
