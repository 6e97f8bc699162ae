# A core for each loop

## The problem

At 48,000 checkouts a second over HTTP/1.1, three nodes of 4 cores fell behind, with medians of 62 to 149 ms. Yet no loop ran for more than 80% of its time.
The kernel's statistics for each thread showed why: shard loops ran for 145 µs a checkout, and waited for a core for 31 more.

## What we tried

Variants took turns of 3.5 s in one cluster on a quiet machine, at 48,000 a second. These runs were not audited.

| variant | p50; p99 in ms, in two turns | CPU-µs | shard loops' wait for a core, µs | commits a second |
| --- | --- | --- | --- | --- |
| As it was | 149; 434 and 62; 274 | 234 | 31 | 2,046 |
| Rounds of 0.3 ms and 12 writes | 138; 330 and 117; 309 | 235 | 29 | 2,098 |
| Stores at nice 15 | 55; 178 and 44; 143 | 222 | 26 | 2,895 |
| Commits 4 ms apart, whatever their size | 40; 99 and 39; 75 | 215 | 22 | 2,177 |
| **Each loop on a core of its own** | 37; 71 and 30; 56 | 226 | 16 | 3,478 |
