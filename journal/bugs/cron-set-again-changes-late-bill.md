# A cron that is set again loses its late bill

**Found by** an independent tester, in [our fix](missed-occurrences-fire-separately.md).

**How it showed.** A bill that fell due at a price of 10 was made at 99.

**Cause.** Setting a schedule replaces it, late occurrences and all. Our first fix kept the old occurrence, but gave it the new event.

**What failed next.** We stored the new cron as a successor, which took over once the old one's late occurrences had fired with their own event. That [made a bill twice](late-cron-repeats-replaced-event.md), and [let a failing event block its replacement](failing-cron-blocks-its-replacement.md). Both fixes are undone, with their encoding.

**Fix.** The turn that replaces a cron may settle the late bill itself, so the old event must never fire after it. It fires before. Once a turn's effects show that it would drop a due occurrence, they are thrown away, the occurrence fires at once, and the handler runs again on the new state. That is the order of a cluster that was never late. If the occurrence can't fire at once, the turn is put off as it is during a deploy. `ScheduleOrder` has the rule.

An occurrence whose handler has thrown holds nothing up, or [it could not be mended](failing-cron-blocks-its-replacement.md). A pause counts as a failure too, so the schedule's stalled entry notes whether the handler was kept from running. Asking whether it is paused now would drop the bill between a resume and the next retry.

A firing acts at its due time. If it sets the same cron with another event, the later occurrences get that event, so a loan's instalments all fire after an outage.

**Cost.** Such a handler runs twice. Its client gets 429 while the cron's handler is paused or slow, while hundreds of the object's schedules are searched, or in the moment before a second clock passes the occurrence.

**What was left.** Intervals and single times were [mended later](interval-set-again-drops-late-bills.md).

**Tests.** `LateSchedulesTest`. Its former open case made the bill late by having it throw, and wanted it to fire after the replacement. Skald sees the same in `aLateBillThatAClientPaysAndReplacesIsNotMadeAgain`, which wants the opposite, so no fix could pass both. The cases that replace it make the bill late by a backlog and by a pause. The check now allows a 429 during the pause, and demands 200 after it.
