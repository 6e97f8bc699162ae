# An interval or a single time that was set again lost its late occurrences

**Found by** us, while [mending that for crons](cron-set-again-changes-late-bill.md).

**How it showed.** A client set a meter's schedules again during a pause, and five ticks and their invoice never fired.

**Cause.** Only a cron's late occurrences fired before the turn that replaced it. We had thought that a short interval could never be replaced under that rule, since it always has an occurrence due.

**Fix.** The rule holds for every schedule. An occurrence of an interval or a single time counts only once two clocks have passed it, so a quick one can always be fired on the spot.

**Cost.** Such a turn waits, and its client gets 429, while the late occurrence's handler is paused or slow. An interval that can't keep up can be replaced only by cancelling it first. A time-out that is late now fires before the call that would have put it off, as a punctual one does.

**Tests.** `LateSchedulesTest.schedulesThatAClientSetsAgainKeepTheirLateOccurrences` and `aShortIntervalCanAlwaysBeSetAgain`. While the bug was open, the first wanted 200 during the pause, with the old events firing after their replacement. That design [made bills twice](late-cron-repeats-replaced-event.md). It now wants 429, then 200 after the pause, and the same bills.

An independent tester showed that cost as `paused-time-out-cannot-slide` and `lagging-interval-cannot-be-slowed`, which 0.4.0 passes. A debounce with a flush of 60 ms got 429 for 4 of 69 calls.
A turn that sets the same event [no longer waits](late-schedule-refuses-its-own-event.md).
