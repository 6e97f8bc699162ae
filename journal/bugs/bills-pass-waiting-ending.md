# Among many schedules, bills ran on past the ending that waited for them

**Found by** us, while mending [the order of schedules](freeze-passes-quick-interval.md).

**How it showed.** On an object with 42 schedules, a term of three bills made five after an outage, and ten after a pause.

**Cause.** The ending waited for the bills before it, but the later bills did not wait for the ending, since so many schedules are not searched. Both were queued for the same time, and our test passed only because the ending's name sorted first.

**Fix.** A firing that waits for what it would drop is listed as stalled. On such an object, a firing gives way to earlier occurrences on that list, which a new leader has too.

**Cost.** One more search for such a firing. The ending shows in `skald stalled` while it waits.

**What was left.** A firing that dropped nothing could still pass earlier ones. [A later fix](many-schedules-fire-out-of-order.md) replaced this one.

**Tests.** `LateSchedulesTest.noBillPassesAnEndingThatWaitsAmongManySchedules` and `anEndingWaitsForEarlierOccurrencesAmongManySchedules`.
