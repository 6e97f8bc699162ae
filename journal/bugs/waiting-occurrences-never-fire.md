# Occurrences behind a failing schedule never fired

**Found by** an independent tester, who paused a handler over three occurrences and got one firing. The manual said that later occurrences wait.

**Cause.** The same line as in [short-interval-drops-occurrences](short-interval-drops-occurrences.md): after the retry succeeded, the next occurrence was sought from the present time.

**Fix.** Each one that waited fires by itself. Firing once for all of them was the other choice, but a daily bill that is paused over three midnights would then still lose a day.

A schedule's row has both its occurrence and the time when it is to be tried, and they differ only if it has waited. So the row itself tells which occurrences were waiting before an outage: those
up to its due time. They fire singly, and those after it as one, [by a note in the row](outage-forgotten-after-failed-firing.md). Our first version merged nothing once a schedule had waited, so a failing ticker and a day's stop would have given a day's worth of firings.

**Cost.** A handler that was paused for long has all its occurrences to make up.

**Tests.** `SchedulesTest.occurrencesThatWaitedBehindAFailingOneAllFire` counted 8 of 12 before. `occurrencesThatWaitedAreNotMergedByALaterOutage` has the outage.
