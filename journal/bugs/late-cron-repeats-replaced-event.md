# A late cron repeated the event that its handler had replaced

**Found by** an independent tester, in [our fix](cron-set-again-changes-late-bill.md). No release had it.

**How it showed.** After an outage, a loan was billed its first instalment twice.

**Cause.** A replaced cron fired its old event for every occurrence up to the present, even if one of those firings had replaced it.

**Fix.** Setting a schedule replaces it whole, as on 0.4.0. Taking over from the firing's due time would have mended only this case: a client that paid a late bill by hand, and set the cron for the next, was billed twice too.

**Cost.** Replacing a cron dropped its late occurrences again, until [they were made to fire first](cron-set-again-changes-late-bill.md).

**Tests.** `LateSchedulesTest.aLateFiringThatReplacesItsCronIsNotRepeated` and `aLateBillThatAClientPaysAndReplacesIsNotMadeAgain`.
