# A later schedule overtook its object's late occurrences

**Found by** an independent tester.

**How it showed.** After an outage, the schedule that ends a rental cancelled nine of its ten bills.

**Cause.** A schedule that is catching up goes behind all others that are due, its own object's too. We had seen this, and only wrote it in the manual.

**Fix.** Before a schedule fires, it gives way to any earlier occurrence of its object. It looks only if it was due before this leader began or last requeued a schedule, or while any waits outside the queue.

**Cost.** A scan of the object's schedules for each such firing.

**What was left.** A cancel could still overtake a paused handler, or one of over 32 schedules. [A later fix](lagging-interval-delays-other-schedules.md) covers both. It still overtakes a handler that throws.

**Test.** `LateSchedulesTest`.
