# What the rules cost

The fixes of 0.5.0 slowed recovery, and nobody noticed until later. So the rules of 0.6.0 were timed against dda9184c as they landed.
An outside driver offered open-loop load to three nodes of four cores, and audited every answer. The builds ran alternately on a quiet machine of 32 cores. No audit failed.

| workload | figure | 0.5.0 | with the rules |
| --- | --- | --- | --- |
| 20,000 checkouts a second, at 656c85e6 | CPU-µs a checkout | 369, 367, 363 | 371, 369, 363 |
| | p99, ms | 33, 34, 31 | 34, 35, 34 |
| Two fifths of the peak, at 656c85e6 | CPU-µs a checkout, with its events and reminders | 935, 850, 820 | 841, 826, 842 |
| | p99, ms | 275, 126, 127 | 143, 167, 159 |
| | longest wait of a probe, ms | 525, 47, 66 | 190, 179, 166 |
| The same, at 9cc7bb5c | CPU-µs a checkout | 882, 863, 839 | 839, 829, 840 |
| | p99, ms | 211, 158, 159 | 154, 127, 149 |
| | longest wait of a probe, ms | 322, 207, 167 | 132, 49, 171 |
| A node dies and returns under 25,000 checkouts a second, at 5c9c31e6 | p99 from 5 to 22 s after the death, ms | 1,973, 134, 81 | 80, 113, 11,002 |
| | p99 after that, ms | 315, 299, 180 | 374, 279, 10,658 |

The rules cost no CPU that these runs can show. They were timed together, and not one by one.

**A wrong guess.** After the first three pairs we took the probe's longest wait for a regression, since it was about 180 ms three times against 47 and 66. A tester counted the work of each round of
60,000 reminders in virtual time, and found it unchanged. The next three pairs came out the other way round. Three runs are too few for a maximum.

**The last run with a death collapsed.** Its machine's cores waited 99 s for their host, against 1 to 3 s in the other five, so it may say nothing of the build. We did not repeat it.
Both builds miss that workload's p99 of 100 ms after the return, in every run.
