# A cron fired early and then again, after its zone's rules changed

**Found by** an independent tester, who rolled a cluster to a JDK in which Almaty is an hour further west. A monthly 09:00 fired at 08:00 and at 09:00.

**Cause.** The row held the occurrence only as an instant, worked out under the old rules. The next one was sought from that instant under the new rules, and was the same local time.

**Fix.** From format 3 on, the row ends with the offset from UTC that was used. If the present rules give another, the local time is placed again before anything fires: a later instant
puts the schedule off, and the next occurrence is sought from the new instant.

Rows of formats 1 and 2 have no offset. If such a row's instant is one that its cron does not name, it stands for the nearest that it does, and for an earlier one only within a day. We first
meant to use that rule alone, with no new field. But it can't see the change for `0 8,9 * * *`, whose old 09:00 is the new 08:00. That remains for the one occurrence that an older release stored.

**Cost.** Five bytes for each cron, and a look at the zone's rules for each firing.

**Tests.** `OccurrencesTest.anOccurrenceKeepsItsLocalTimeWhenTheRulesOfItsZoneChange` and `theOffsetIsStoredFromFormatThreeOn`. They were written with the fix, since a JVM has only one set of rules.
The tester's script, which swaps the rules between restarts, failed before it.
