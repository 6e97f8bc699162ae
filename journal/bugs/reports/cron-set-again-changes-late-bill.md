# A cron that is set again fires its new event for an earlier time

Found by an independent tester. The wrong effect is new: 0.4.0 dropped the occurrence instead.

**Harm.** A bill that fell due at a price of 10 was made at 99, a price that was chosen afterwards.

**Promise.** Tidewell's requirement: schedules never fire early, and fire exactly once in effect. The old event never fires, and the new one fires for a time before it was set. objects.md now says so, but 0.4.0 promised "each occurrence after now".

**Trigger.** An occurrence is late, here because its handler is paused, and the same cron is set with another event.

**Cause.** `Schedule.inPlaceOf` keeps the old occurrence, but takes the new handler and body.
