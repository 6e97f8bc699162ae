# What the fixes of 0.3.0 cost

Each fix was kept whatever it cost, and few were timed by themselves. So we timed them together against 0.2.0 (d5b40d9), twice, with [the sweep in the manual](../docs/performance.md#030-against-020).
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

That pacing was [taken back](missing-calls.md) for other reasons. This build also has later fixes, such as [the change to when calls run](calls-crowd-out-undos.md). The highest rate fell from 20,000 to 15,000,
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

- The log does more at each sync, and [writes a block when it goes quiet](truncated-log-accepted.md).
- Each rate is measured from 2 s after it begins, and something may now be slower to follow a step in the load. A run with `--rate 5000` would tell.

No fix was timed by itself, no bad day was run, and later commits were not timed.

## The wait, found: e9f29173

Neither guess was right. [Followers indexed their batches on the loop](follower-indexes-on-its-loop.md) every 30 s. With that mended, and with some sixty more fixes and the pacing back, the same sweep gave:

| checkouts a second | p99 in each run, ms: 0.2.0 | e9f29173 | CPU-µs a checkout: 0.2.0 | e9f29173 |
| --- | --- | --- | --- | --- |
| 5,000 | 20; 20; 20 | 23; 26; 24 | 1,242; 1,247; 1,238 | 1,337; 1,321; 1,308 |
| 15,000 | 33; 31; 30 | 46; 62; 50 | 555; 555; 557 | 622; 622; 612 |
| 20,000 | 72; 49; 89 | 100; 110; 141 | 453; 457; 458 | 502; 506; 505 |
| 25,000 | 108; 107; 87 | 340; 410; 295 | 402; 400; 397 | 427; 437; 421 |
| 30,000 | 177; 115; 102 | 2,179; 2,228; 3,342 | 353; 352; 347 | 368; 382; 391 |

The tail at 5,000 a second is nearly back. The highest rate is still 15,000, against 20,000, 20,000 and 25,000. The run that shows 100 at 20,000 was just over the limit.
