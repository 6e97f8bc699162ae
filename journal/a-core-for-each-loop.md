# A core for each loop

## The problem

At 40,000 checkouts a second over HTTP/1.1, three nodes of 4 cores took 251 CPU-µs for each, where 0.5.0 took 231. At 48,000 both fell behind. Yet no loop ran for more than 80% of its time.

**The extra tenth was idle time, spent.** Since [rounds are no longer spaced](spacing-commits.md), the nodes made 33,000 rounds and 3,600 commits a second, against 15,000 and 2,700. The median wait was 31 ms against 40.
At 48,000, where both batch by themselves, the builds took 234 and 225 µs, and 4 of those 9 were a compaction that only the longer run met.

The kernel's counts for each thread showed the real limit. Shard loops ran for 145 µs a checkout, and waited for a core for 31 more. A commit passes through loops three times, and a checkout has six.

## What we tried

Variants took turns of 3.5 s in one cluster on a quiet machine, forwards and then backwards. These runs were not audited. The switches are in d9243341, which the next commit takes back. Threads' cores and priorities were set from outside.

| at 48,000 a second | p50; p99 in ms, in two turns | CPU-µs | shard loops' wait for a core, µs | commits a second |
| --- | --- | --- | --- | --- |
| As it was | 149; 434 and 62; 274 | 234 | 31 | 2,046 |
| Rounds of 0.3 ms and 12 writes | 138; 330 and 117; 309 | 235 | 29 | 2,098 |
| Sealing while turns wait | 60; 177 and 41; 112 | 223 | 25 | 2,746 |
| Both followers get each entry at once | 49; 138 and 37; 88 | 225 | 26 | 3,332 |
| A busier loop passes calls to the client loop | 97; 344 and 50; 191 | 228 | 30 | 2,355 |
| Stores at nice 15 | 55; 178 and 44; 143 | 222 | 26 | 2,895 |
| Commits 4 ms apart, whatever their size | 40; 99 and 39; 75 | 215 | 22 | 2,177 |
| **Each loop on a core of its own** | 37; 71 and 30; 56 | 226 | 16 | 3,478 |

We had expected most from short rounds, which let a commit's frames through sooner. They did nothing, since the loop that they were meant to reach was not running.

[Pinning had been refused](waiting-for-cores.md), with all other threads on the fourth core, where the stores starved. Here only loops are confined. With that in place:

| at 51,000 a second | p50; p99 in ms | CPU-µs | wait for a core, µs | a commit, ms |
| --- | --- | --- | --- | --- |
| No other change | 83; 253 and 38; 75 | 221 | 18 | 2.4 |
| **The log's writer on the client loop's core** | 33; 76 and 29; 58 | 214 | 11 | 1.8 |
| Stores at nice 12 | 46; 136 and 44; 80 | 220 | 16 | 2.3 |
| Batches of up to 96 KB are spaced, in place of 16 | 70; 225 and 47; 85 | 221 | 19 | 2.6 |
| A busier loop passes calls on | 38; 71 and 46; 90 | 216 | 18 | 2.3 |
| No write ahead of a round's turns | 38; 75 and 44; 228 | 214 | 17 | 2.2 |
| Shard loops' rounds 0.5 ms apart | 46; 106 and 45; 90 | 208 | 15 | 2.7 |
| Client loops' rounds up to 2 ms apart | 34; 65 and 41; 81 | 211 | 13 | 2.1 |

The first turns of each run were the worst, whatever their variant, so only large differences count. In this run the heap was still being touched, 32 MB at a time. Our own reading of the metrics was cold code too.

With the Java client and HTTP/2 to the provider, in one audited sweep each:

| batches that are spaced | 60,000 a second: p50; p99; CPU-µs | 65,000 | 70,000 | 75,000 |
| --- | --- | --- | --- | --- |
| Up to 16 KB | 45; 101; 170 | 63; 165; 165 | 93; 416; 154 | It fell behind |
| Up to 128 KB | 36; 74; 169 | 35; 72; 157 | 48; 99; 151 | It fell behind |

Over HTTP/1.1 wider spacing added up to 8 ms to the median, which that driver can't afford: it runs out of connections, and begins to poll. We took 64 KB, between the two.

## The rule

`CoreDivision` deals all of a node's cores out among its loops, once those run for half of their time. So it needs to know nothing of the machine. Four loops on four cores get one each. Under a quota on a host of 64 they get 16 each,
and nodes that share their cores never get that busy.

| hazard | what we did |
| --- | --- |
| A thread inherits the cores of the loop that starts it, and pools start threads on demand. | Every 100 ms the node frees each new thread that has a loop's cores. So it does a thread that a loop has lost to the watchdog. |
| A burst comes before the cores are divided. | They stay divided through a lull of 10 s. |
| Something else takes a loop's core. | The kernel moves that thread if it can. Otherwise the loops stop being busy, and are freed. We did not test a core that interrupts keep busy. |
| A thread that runs flat out halves one loop, where it used to slow all four a little. | A checkpoint used to stop yielding as soon as another waited. It now yields four times more rarely for each. The heap is touched 2 MB at a time. We did not measure these two alone. |
| `availableProcessors()` counts the calling thread's cores. | Skald reads it as it starts. The manual says what a handler sees. |

Stores keep their priority. A thread without privileges can't raise it again, and under events they need most of a core.

## What failed on a crowded machine

Three nodes of one cluster had different flags. The JVM's usual inlining gave 217 µs against 220, for twice the compiler's time, and no unrolling of loops gave 235. That run was overloaded.
A profile of a node with two loops showed no contention for memory that one loop lacked.

## Where it stands

The builds took turns on one quiet machine, and each run was audited. A star marks a run whose cores waited for their host for 8 s or more in all.

| | 0.5.0 | 44907456 | target |
| --- | --- | --- | --- |
| The highest rate over HTTP/1.1, at a p99 of 100 ms | 41,602* | 51,664 and 47,376* | 55,000 |
| Its p50 and p99 in ms, and CPU-µs | 43; 95; 221 | 33; 65; 204 and 36; 72; 227 | |
| With the Java client and HTTP/2, in steps of 6 s | 40,000*. At 50,000 the p99 was 111 ms | 66,000 | 80,000 |
| At 500 a second: CPU-ms, p50 and p99 | Not run | 5.1; 7.6; 16 | 2.5; 5; 12 |

**All three targets are missed.** With the Java client, 74,000 a second had a p99 of 130 ms and 80,000 of 253, and all finished. But 70,000 had 557, and we don't know what disturbed that step.

- Five minutes at 51,664 a second gave no figure: the run had not printed its report when we stopped it, after 430 s. No rate here has been held for longer than 8 s.
- A surge from 10,000 to 30,000 a second had a p99 of 313 ms, against a limit of 150. Published runs had 73 to 147, and an [earlier build](light-load.md#founding-with-one-shard) had 195 on another machine. We did not run them side by side.
- A new cluster that got 25,000 a second at once finished all of its first 30 s, with a p99 of 133 ms.
