# What the fixes of 0.3.0 cost

Each fix was kept whatever it cost, and few were timed by themselves. So we timed them together: 0.2.0 (d5b40d9) against 8222b71d, with [the sweep in the manual](../docs/performance.md#030-against-020).
The two took turns for three runs each, 0.2.0 first, with no run thrown away. The machine's 32 cores ran nothing else, and waited for their host for 2.4 s at most in a run of two minutes.

**The highest rate with a p99 of at most 100 ms fell from 30,000 a second to 15,000, in all three pairs.** The steps are 5,000 apart, so the fall is at least a third. Every audit passed,
and the share that finished was 100%, to three digits, at every rate.

| checkouts a second | p99 in each run, ms: 0.2.0 | 8222b71d | CPU-µs a checkout: 0.2.0 | 8222b71d |
| --- | --- | --- | --- | --- |
| 5,000 | 21; 18; 19 | 89; 77; 80 | 1,246; 1,219; 1,211 | 1,278; 1,291; 1,284 |
| 10,000 | 23; 21; 22 | 55; 51; 61 | 728; 735; 735 | 761; 772; 774 |
| 15,000 | 36; 28; 30 | 49; 74; 57 | 542; 552; 547 | 592; 594; 598 |
| 20,000 | 59; 62; 65 | 131; 144; 164 | 459; 464; 457 | 497; 494; 500 |
| 25,000 | 94; 61; 66 | 154; 135; 150 | 387; 399; 390 | 416; 415; 419 |
| 30,000 | 66; 72; 73 | 165; 350; 217 | 333; 340; 336 | 343; 356; 352 |
| 35,000 | 106; 151; 100 | 2,261; 4,325; 5,407 | 296; 299; 294 | 324; 330; 336 |

At no rate do the two releases' ranges overlap.

## What it shows

We expected more CPU, from reading back every value, hashing every body with SHA-256, and encoding rows to learn their size. The medians rose by 5% to 11%.

We did not expect the tail. At 5,000 a second the nodes are about half idle, yet the p99 is four times what it was, and worse than at 15,000. That suggests a wait and not work.
We did not find which. Two guesses are untested:

- Each rate begins after a pause, and is measured from 2 s later. Calls are now [paced until those that went missing are made up for](missing-calls.md), and a pause may look like such a gap.
  A steady load would then do better than this sweep.
- The log does more at each sync, and [writes a block when it goes quiet](truncated-log-accepted.md).

One run at a fixed rate, with `--rate 5000`, would tell whether the pause matters.

## Not measured

No fix was timed by itself here, and no bad day was run. Later commits were not timed, among them [the change to when calls run](calls-crowd-out-undos.md).
