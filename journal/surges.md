# Surges

## The problem

When 10,000 checkouts a second triple, the p99 should stay within 150 ms. Three audited runs gave 97, 158 and 466 ms, where 0.5.0 gave 82, 148 and 87.
We suspected two changes of [this release](a-core-for-each-loop.md): dividing the cores, and spacing batches of up to 64 KB.

## It did not come back

The builds took turns on three nodes of 4 cores, whose machine waited under 1 s for its host in each run. The surge was cut to 8 s, and the runs were not audited.

| | p99 of the surge, ms | p50 of the run | CPU-µs a checkout |
| --- | --- | --- | --- |
| 0.5.0 | 111; 139; 70 | 25 to 29 | 334 to 357 |
| This release | 74; 94; 68; 60 | 22 to 23 | 363 to 368 |
| With no division of the cores | 81 | 23 | 356 |
| With only batches of up to 16 KB spaced | 85 | 17 | 387 |

So neither guess held, and we found no regression. The extra 7% of CPU is idle time that unspaced rounds spend, and buys a fifth of the median wait.

On another day, the host kept a machine's cores waiting for 240 s in one run, and the p99 was 4.8 s. Less of the same could explain the first three runs, but we did not record it for those.

## The first quarter of a second

In every run of this release, the worst quarter of a second was the first, with a p99 of 97 to 160 ms. Later ones mostly had 30 to 60. A hundredth of the surge's checkouts arrive in 100 ms, so those set its p99.

The driver and the nodes then open thousands of connections. The nodes also discard about 35 compiled methods between them, as a queue, a batch or a window first passes some limit.

We gave the start-up cache's training a rush, so that its profiles had taken those branches: 1,200 sagas at once, a flood of events, and 20,000 schedules that fell due together.

| | without | with the rush |
| --- | --- | --- |
| Methods discarded in the surge's first second | 32 to 41 | 16 |
| p99 of the surge, ms | 60 to 94 | 140, in one run on another machine |
| Methods discarded in the first 2 s of a burst of reminders, on small nodes | 35 | 42 |
| The training's memory, MiB | 990 | 1,280 |

It halved what it was aimed at, and we could show no gain from that. A deep overload discarded no less either, with up to 1.6 cores of compiling for as long as it lasted.
The rush is 14f39ced, and we took it out again. We did not test the other suspect, the new connections.
