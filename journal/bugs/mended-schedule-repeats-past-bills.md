# A mended schedule billed past times again

**Found** by an independent tester. A trial's handler threw for 12 s while its object's interval went on billing. A deploy mended it, and its turn set that interval again: 13 due times were billed twice.
A schedule that was set for a minute ago did the same with no fault, if the interval was due when it fired.

**Cause.** A late firing counted a recurrence from its own due time whenever the replaced schedule was due, [so as to skip nothing](../owed-occurrences.md#what-else-the-rule-needed). That assumed that no later occurrence had fired.
Two kinds of firing come after later ones: one that threw, and one that was set for the past.

**Fix.** The new recurrence counts from the firing's due time or from the replaced schedule's previous occurrence, whichever is later (`Schedule.spentUntil`). That occurrence follows from the stored rule, so nothing new is stored, and rows of 0.6.0 are covered.
A firing that threw has lost its place, so what is due by the present fires before it replaces that, as for a client's turn. It had dropped a single time unfired.

| option | verdict |
| --- | --- |
| Begin at the first new occurrence that is not before the stored one | Our first design. The new interval's phase then implies a previous occurrence that is before the last that fired, so a second such firing repeats it. |
| Store the time as of which each firing acts | A schedule that is set for the past would wait for a later one that waits for it, unless the order of times gave way too. Not built. |
| Store the latest fired time in the object's row | It needs a new format, and does nothing for a past time that precedes the first bill, or for rows that exist. Not built. |

**Cost.** None unless a firing sets a recurrence that is due. If that has been passed, a bisection finds its previous occurrence, in some 30 steps.

**What remains,** by reading. A cron that has never fired does not show when it was set. So a schedule that is set for the past, and fires only once that cron is due, can give it a more frequent rule that begins before the cron was set.

**Tests.** All seven cases of `PassedSchedulesTest` failed before. The simulation's new `Metronome` has its interval set again by schedules that throw or lie in the past, and 2 of the first 16 seeds caught the old code.
