# Late occurrences of a slow handler get clients refused

Found by an independent tester. It is a regression from 0.4.0, which merged them.

**Harm.** After an outage of 30 s, every quick call to the objects that were catching up got 429. A longer outage, or a restore, leaves more to catch up on.
Meanwhile `skald_schedules_late_seconds` was 0, with schedules 21 s behind, so its alert can't fire.

**Promise.** objects.md: late occurrences fire "in spare time". overload.md: bulk work runs when nothing else is waiting. monitoring.md: the metric is how far overdue the oldest schedule is.

**Trigger.** An outage, and 100 recurring schedules on a shard whose handler takes 40 ms. Otherwise they use half of that handler's threads, and nobody is refused.

**Cause.** `Alarms.fire` puts each late occurrence straight back into its object's line in `SlowTurns`. So every line always has a head that waits for a thread, and a client behind it is refused as late.
The metric takes the timer's time, which `Schedule.forOccurrence` moves to the present, and not the occurrence's.
