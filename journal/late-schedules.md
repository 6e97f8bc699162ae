# Two kinds of late schedule that remain

## The history checker's `splits3`

An independent tester's run with seed 17273 broke three rules of schedules' timing. We ran it twice more. All three runs had four cores of a crowded machine, where the checker asks for eight.

| build | one-off schedules' lateness, median and most | answers of 429 | rules broken |
| --- | --- | --- | --- |
| The tester's | 0.7 s, 50 s | 55,739 | Three of timing |
| 929b5a6eb | 0.6 s, 75 s | 62,288 | One of timing, and a probe unserved at the end of the load |
| With the fixes to gaps and leaps | 0.2 s, 71 s | 57,956 | Three of timing, and such a probe |

No rule of safety broke. In the first run, the median firing was 3 to 25 s late for over a minute. Firings fell to between 3 and 17 a second during the faults, and rose to over 100 once the load ended.
So it was a backlog, and not one stuck object. No clock was wrong. It fits the known issue of late schedules on busy nodes, but we have not shown that the seed passes on quiet cores.

## A slow clock while a node is down

Calls' retries [already follow the other clock](bugs/slow-clock-stops-retries.md) once one is known to be slow, and using that for all work would delete a case. We did not build it.
`passed` never goes back, so one wrong verdict on which clock is slow would fire a day's schedules early, for good. That verdict has been wrong before, when [clocks were wrong in turn](bugs/clocks-slow-in-turn-shorten-waits.md).
The present rule only costs time, until the clock is set. `SchedulesTest` has the case as an expected failure.
