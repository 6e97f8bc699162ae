# A deleted object's schedule lets its successor's fire out of order

An independent tester found it, from another's reading of the code.

**Harm.** A paused schedule leaves the list of stalled work until its next try, and a later schedule of its object fires
before it. So an account is dunned before it is billed.

**Promise.** An object's occurrences fire in order of time, and each waits for all earlier ones except those whose handlers
threw (`docs/objects.md`).

**Trigger.** An object with a stalled schedule and a large collection is deleted. It is written again, and sets a schedule of
the same name, whose handler is paused. Another falls due just after the old one has been removed.

**Seen.** `deleted-schedule-unlists-successor` failed in two runs of two, each time for 2 of 3 accounts. It passed when the
deleted account had no schedule. In one run of 0.6.0 the entry left the list too, but the order held.

**Cause** (read). The list's entry is kept by the object and the schedule's name, with no life. When `Purger` or
`Firings.fire` removes the old schedule, `ScheduleBook.replacePassable` clears the entry, which is by then the new one's.
`ScheduleOrder.stallOf` takes a missing entry for a handler that threw, which later schedules may pass.

**Siblings** (read). A schedule that waits to delete its object, or for another build, holds later ones by the same entry.

**Open.**
