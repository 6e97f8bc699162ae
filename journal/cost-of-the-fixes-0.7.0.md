# What the first fixes of 0.7.0 cost in speed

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
