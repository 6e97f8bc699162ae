# A short interval lost occurrences

**Found by** an independent tester, on three idle nodes: a schedule of 50 ms fired about 300 times in 400 periods.

**Cause.** A shard's time moves on with its heartbeats, every 100 ms. After a firing, `Alarms` asked for the first occurrence after the present time. That was meant to merge
the occurrences of an outage, but it took any lateness at all for one.

**Fix.** A firing is followed by the very next occurrence, even if that has passed. Only a real outage merges them: the occurrence must have been due over 2 s before its leader began,
or before the leader's time last leapt, as it does over a pause. An occurrence that has passed is given the present time as its place in the queue, so a schedule that is catching up takes
turns with the others.

| option | verdict |
| --- | --- |
| Refuse periods under 150 ms | It hides the same loss behind a slow handler or a burst of reminders. |
| Merge whatever is over some seconds late | A backlog at 09:00 is that late with no outage. |
| Never merge | It is what Tidewell asks for, but the manual promises merging, and programs rely on it: a sweep each second would run 86,400 times after a day's stop. |
| Have each leader remember the gap before it | Leaders often change again just after a restart, and the second would know of no gap. |

**Cost.** A handler that is slower than its own period now falls ever further behind, where it used to skip. That test for an outage also caught [a backlog](split-in-backlog-drops-occurrences.md) and [a slow clock](slow-clock-drops-occurrences.md), and has been replaced.

**Test.** `SchedulesTest.aPeriodShorterThanAHeartbeatLosesNoOccurrence` counted 628 firings of 1,000 before. `occurrencesMissedInAnOutageFireAsOne` holds the other side.
