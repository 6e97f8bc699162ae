# A cron with a random range loses its late occurrence when set again

Found by an independent tester. 0.4.0 has it too.

**Harm.** 11 of 21 bills that had fallen due were never made. A wider range loses more.

**Promise.** objects.md: late occurrences still fire if both schedules have the same cron and zone.

**Trigger.** A cron with `~` is late, and is set again with the same expression, zone and event.

**Cause.** `BufferedTurn.schedule` draws the range again, and `Schedule.inPlaceOf` compares the rules after the draw.
