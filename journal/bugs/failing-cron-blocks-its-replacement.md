# A cron whose event failed could not be replaced

**Found by** an independent tester, in [our fix](cron-set-again-changes-late-bill.md). No release had it.

**How it showed.** A client corrected a cron's event and got 200, but the old event went on being retried, and the new one never fired.

**Cause.** The new cron waited for the old one's late occurrences, and one that always fails stays late.

**Fix and cost.** [Setting a schedule replaces it whole](late-cron-repeats-replaced-event.md).

**Test.** `LateSchedulesTest.aCronWhoseEventFailsCanBeReplaced`.
