# An outage still costs occurrences, if another schedule ends them

Found by an independent tester. 0.4.0 has it too.

**Harm.** A rental got 1 of its 10 bills, and nothing was listed.

**Promise.** Tidewell's requirement: schedules fire exactly once in effect, while nodes crash. objects.md says that late schedules take turns, and that `cancel` drops late occurrences, but the requirement wins.

**Trigger.** A recurring schedule, a later one of the same object that cancels it, and an outage that spans the later one's time.

**Cause.** After one firing, `Schedule.forOccurrence` puts the next late occurrence behind all that are due, including its own object's later schedules. The cancel then drops what was due before it.
