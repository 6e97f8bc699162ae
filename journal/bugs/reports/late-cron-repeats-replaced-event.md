# A late cron repeats the event that its own handler has replaced

Found by an independent tester. It is a regression: 0.4.0 bills nothing twice, though it fires the two occurrences as one.

**Harm.** A loan was billed instalments 1 and 1, in place of 1 and 2, and nothing was listed. Seen in 2 runs of 2.

**Promise.** Tidewell's requirement: schedules fire exactly once in effect, while nodes crash. 0.4.0's manual says that using a name again replaces the schedule. objects.md now says that late occurrences fire with the old event, but here the second comes after the firing that replaced it.

**Trigger.** A cron's handler sets a cron under its own name, as for the next instalment or the end of a trial. An outage spans two of its times.

**Cause** (read). `Schedule.inPlaceOf` has the successor take over from the present time, even if the turn that sets it is a late firing. So all occurrences between that turn's `dueAt` and the present keep the old event.
