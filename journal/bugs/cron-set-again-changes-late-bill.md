# A cron that is set again loses its late bill

**Open.** The bill is no longer made at the wrong price. It is dropped, as on 0.4.0.

**Found by** an independent tester, in [our fix](missed-occurrences-fire-separately.md).

**How it showed.** A bill that fell due at a price of 10 was made at 99.

**Cause.** Setting a schedule replaces it, late occurrences and all. Our first fix kept the old occurrence, but gave it the new event.

**What failed next.** We stored the new cron as a successor, which took over once the old one's late occurrences had fired with their own event. That [made a bill twice](late-cron-repeats-replaced-event.md), and [let a failing event block its replacement](failing-cron-blocks-its-replacement.md). Both fixes are undone, with their encoding.

**Why there is no third.** The turn that replaces a cron sees a state without the late bill, and may settle that bill itself. Skald can't tell whether it did, so firing the old event afterwards can bill twice. The occurrence would have to fire before that turn, and a paused or failing handler would then block the very call that mends it.

**Tests.** `LateSchedulesTest.aLateOccurrenceOfACronKeepsTheEventThatItHadWhenDue` expects the bug. Any fix must also pass `aLateBillThatAClientPaysAndReplacesIsNotMadeAgain`.
