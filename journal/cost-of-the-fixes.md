# What the fixes of 0.3.0 cost

Each fix was kept whatever it cost, and few were timed by themselves. So we timed them together against 0.2.0 (d5b40d9), twice, with `skald bench checkout --sweep 5000,15000,20000,25000,30000 --cpus 0-3:4-7:8-11 --audit-one-in 20 --seed 1`.
Each time the two builds took turns for three runs each, 0.2.0 first, on a fresh machine of 32 cores that ran nothing else. No run was thrown away. Every audit passed, and the share
that finished was 100%, to three digits, at every rate.

## With the pacing by missing calls: 8222b71d

The highest rate with a p99 of at most 100 ms fell from 30,000 a second to 15,000, in all three pairs. This sweep had two more rates than the manual's.

| checkouts a second | p99 in each run, ms: 0.2.0 | 8222b71d | CPU-µs a checkout: 0.2.0 | 8222b71d |
| --- | --- | --- | --- | --- |
| 5,000 | 21; 18; 19 | 89; 77; 80 | 1,246; 1,219; 1,211 | 1,278; 1,291; 1,284 |
| 10,000 | 23; 21; 22 | 55; 51; 61 | 728; 735; 735 | 761; 772; 774 |
| 15,000 | 36; 28; 30 | 49; 74; 57 | 542; 552; 547 | 592; 594; 598 |
| 20,000 | 59; 62; 65 | 131; 144; 164 | 459; 464; 457 | 497; 494; 500 |
| 25,000 | 94; 61; 66 | 154; 135; 150 | 387; 399; 390 | 416; 415; 419 |
| 30,000 | 66; 72; 73 | 165; 350; 217 | 333; 340; 336 | 343; 356; 352 |
| 35,000 | 106; 151; 100 | 2,261; 4,325; 5,407 | 296; 299; 294 | 324; 330; 336 |

## Without it: 6d6055ff

That pacing was [taken back](bugs/missing-calls.md) for other reasons. This build also has later fixes, such as [the change to when calls run](bugs/calls-crowd-out-undos.md). The highest rate fell from 20,000 to 15,000,
in all three pairs. In the first pair, the cores waited for their host for 9 s and 4 s in all, against about 1 s in the others.

| checkouts a second | p99 in each run, ms: 0.2.0 | 6d6055ff | CPU-µs a checkout: 0.2.0 | 6d6055ff |
| --- | --- | --- | --- | --- |
| 5,000 | 25; 19; 21 | 121; 114; 84 | 1,274; 1,240; 1,239 | 1,315; 1,295; 1,274 |
| 15,000 | 39; 28; 29 | 93; 63; 90 | 566; 554; 562 | 611; 597; 600 |
| 20,000 | 68; 77; 58 | 116; 124; 121 | 460; 455; 459 | 501; 492; 487 |
| 25,000 | 174; 129; 113 | 1,049; 330; 283 | 399; 396; 399 | 433; 425; 413 |
| 30,000 | 141; 153; 111 | 3,293; 2,195; 258 | 352; 350; 356 | 389; 367; 360 |

0.2.0 did worse here than before, on another machine and with other steps, so the smaller fall is no sign that the newer build is better.

## What it shows

We expected more CPU, from reading back every value, hashing every body with SHA-256, and encoding rows to learn their size. The medians rose by 5% to 11% the first time, and by 4% to 7% the second.

We did not expect the tail. In both comparisons, the two builds' ranges of p99 overlap at no rate. At 5,000 a second the nodes are about half idle, yet the p99 is four or five times what it was,
and worse than at 15,000. That suggests a wait and not work, and we did not find which.

Our first guess was the new pacing, since each rate begins after a pause, which might look like missing calls. That was wrong: the tail stayed when the pacing went. Two guesses are untested:

- The log does more at each sync, and [writes a block when it goes quiet](bugs/truncated-log-accepted.md).
- Each rate is measured from 2 s after it begins, and something may now be slower to follow a step in the load. A run with `--rate 5000` would tell.

No fix was timed by itself, no bad day was run, and later commits were not timed.

## The wait, found: e9f29173

Neither guess was right. [Followers indexed their batches on the loop](bugs/follower-indexes-on-its-loop.md) every 30 s. With that mended, and with some sixty more fixes and the pacing back, the same sweep gave:

| checkouts a second | p99 in each run, ms: 0.2.0 | e9f29173 | CPU-µs a checkout: 0.2.0 | e9f29173 |
| --- | --- | --- | --- | --- |
| 5,000 | 20; 20; 20 | 23; 26; 24 | 1,242; 1,247; 1,238 | 1,337; 1,321; 1,308 |
| 15,000 | 33; 31; 30 | 46; 62; 50 | 555; 555; 557 | 622; 622; 612 |
| 20,000 | 72; 49; 89 | 100; 110; 141 | 453; 457; 458 | 502; 506; 505 |
| 25,000 | 108; 107; 87 | 340; 410; 295 | 402; 400; 397 | 427; 437; 421 |
| 30,000 | 177; 115; 102 | 2,179; 2,228; 3,342 | 353; 352; 347 | 368; 382; 391 |

The tail at 5,000 a second is nearly back. The highest rate is still 15,000, against 20,000, 20,000 and 25,000. The run that shows 100 at 20,000 was just over the limit.

## A host's death, on idle cores

d5b40d9 and 29882244 ran `host-death` in turn, three times each, with the command in [Bad days](bad-days.md#figures-of-earlier-releases). Every audit held, and every run missed some target, which is given in brackets.

| | 0.2.0 | 29882244 |
| --- | --- | --- |
| provider's peak over normal (1.50) | 1.52, 1.33, 1.14 | 1.55, 1.16, 1.66 |
| longest gap, ms | 215, 196, 206 | 212, 218, 216 |
| backlog accepted | 2,374, 2,428, 2,353 | 2,778, 3,097, 2,746 |
| drained in, s | 63, 74, 78 | 21, 64, 21 |
| its sagas that missed their deadline | 987, 918, 1,034 | 2, 734, 0 |
| others that missed theirs | 867, 953, 818 | 0, 53, 32 |
| refunds, % | 8.91, 8.79, 8.18 | 1.18, 3.24, 0.97 |
| new checkouts finished during the drain, % | 95.6, 96.2, 96.5 | 79.9, 90.6, 81.6 |
| their p99, s | 15.1, 13.8, 11.7 | 24.6, 23.7, 22.8 |
| p99 10 s after the drain, ms | 12.0, 13.2, 12.9 | 205, 14.0, 137 |
| p99 of the fourfold burst before the fault, ms | 17.3, 29.6, 17.8 | 22.8, 21.2, 22.4 |
| p99 of the fourfold burst after it, ms (100) | 14.2, 16.8, 17.2 | 8,028, 19.6, 6,783 |

We had hoped that the pacing would hold the peak to 1.5 here, and it did not in two runs of three. The slow bursts came about 50 s after the kill, so the recovery's pacing, which can last a minute, may still have been on. A simulation points to [the hand-over that follows the node's return](bugs/hand-over-begins-recovery-again.md).

## An independent driver's workloads

On 29882244, with the nodes and the driver all on three cores of a crowded machine, at the scale given. No audit failed in 23 runs. The times say more about the cores than about Skald.

| workload | scale: result |
| --- | --- |
| checkout, checkout-even | 0.5: p99 515 and 526 ms (100) |
| slow-provider | 0.05: p99 477 ms (100) |
| surge | 0.03: p99 360 ms in the first burst (150) |
| reminders | 0.25: pass |
| flash-sale | 0.2: p99 11 s, 98.2% finished. 0.04: pass |
| host-death | 0.2: gap 19 s, 90.3%. 0.04: pass, gap 774 ms |
| late-steps | 1: gap 26 s, 67.3%. 0.2: pass |
| peak | 0.1: p99 7.9 s. 0.02: pass |
| slow-host | 0.05: gap 21 s, 97.9%. 0.01: p99 401 to 969 ms (100) |
| bad-disks | 1: gap 66 s, 74.3%. 0.2: gap 19.7 s (15) |
| dead-then-restart | 0.25: gap 21 s, 95.7%. 0.05, twice: gap 6.1 s (6), later p99 20 and 7 s. 0.2.0 once at 0.05: gap 4.6 s, p99 10 s |
| power-cut | 0.1: gap 45 s, 76.0%. 0.02, twice: gap 31 and 25 s (7), 90.3 and 94.8% finished, peak 1.22 and 2.30. 0.2.0 once at 0.02: gap 29 s, 98.7%, peak 3.79 |
