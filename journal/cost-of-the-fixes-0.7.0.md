# What the fixes of 0.7.0 cost in speed

0.6.0 (d11b6d86) and 71d614549 ran alternately, three times each, on a machine of 32 cores that ran nothing else. Each run searched for the highest rate of checkouts, and then restarted a node at the peak.

| run | build | highest rate a second | CPU for a checkout, µs | restart: p99, ms | restart: longest gap, ms | restart's verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 45,367 | 235 | 2,527 | 1,118 | too slow |
| 2 | fixes | 47,376 | 222 | 425 | 318 | pass |
| 3 | 0.6.0 | 49,474 | 212 | 501 | 304 | pass |
| 4 | fixes | 49,474 | 214 | 2,398 | 376 | too slow |
| 5 | 0.6.0 | 45,367 | 233 | 322 | 313 | pass |
| 6 | fixes | 49,474 | 211 | 607 | 398 | too slow |

The rates' ranges overlap, so neither a gain nor a loss is shown. The restart is too slow at times in both builds: once in three runs of 0.6.0, and twice with the fixes. Three runs can't tell whether that is a difference.
Run 1 waited five times as long for its cores as any other, which may flatter the fixes.

The mends after 71d614549 were not timed.

## The later fixes

0.6.0 and b4a9996d0 ran alternately in the same way. A star marks a run that waited 41 to 57 s for its cores, where the others waited 2 s at most.

| | 0.6.0 | b4a9996d0 |
| --- | --- | --- |
| Highest rate a second | 49,474; 49,474*; 43,444* | 45,367; 43,444*; 45,367 |
| CPU for a checkout at that rate, µs | 214; 216; 243 | 227; 234; 226 |
| A restart at the peak: p99 from 5 s after the death, ms | 110; 73; 67 | 55; 58; 50 |
| Its longest gap, ms | 468; 370; 349 | 307; 323; 547 |
| Its CPU for a checkout, at 25,000 a second, µs | 344; 333; 334 | 338; 335; 330 |

The restart passed three times of three, against two. **The highest rate's median is 8% lower,** which is two steps of the search. The ranges overlap, and a checkout's CPU at a fixed rate is the same, but both quiet runs of the new build were below 0.6.0's one. We did not trace it.
A build from between these two measurements had 41,602, 47,376 and 49,474. The mends after b4a9996d0 were not timed.
