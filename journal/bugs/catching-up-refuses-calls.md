# Catching up with a slow handler got clients refused

**Found by** an independent tester, in [our fix](missed-occurrences-fire-separately.md). We had tested catching up only with quick handlers.

**How it showed.** After an outage of 30 s, quick calls to 100 objects got 429, and the metric of late schedules showed 0.

**Cause.** Each late occurrence waited for a thread at the head of its object's line, and clients behind it were refused. The metric went by the time for which a schedule was requeued.

**Fix.** Only eight requeued occurrences of one handler are in lines at once. The metric also takes the lag of each requeued occurrence.

**Cost.** The metric can show a lag for 5 s after it has ended.

**Test.** Only the check `catching-up-refuses-calls`.
