# A restored checkout completed on a refunded charge

**Found by** an independent tester, on a real node. The manual had listed it for reconciling.

**How it showed.** A buyer cancelled after the backup, and was refunded. The restored checkout completed on the provider's recorded answer. The repeated cancel got 409, and nothing was listed.

**Cause.** Nothing allowed for the undo's key having been used, and the checklist released calls before clients repeated their cancels.

**Fix.** Clients now repeat first. A cancel or a signal that comes too late for a saga in doubt is listed at once. Every other saga in doubt is listed with its keys
once the recovery ends, which covers a refund at a deadline. Since 0.6.0 the saga [waits before it completes](../work-in-doubt.md).

**Cost.** A row for each saga in doubt until it is dismissed, and one more run of its plan's functions.

**Test.** `RestoredCoursesTest.aCancelThatIsRepeatedTooLateIsListedAtOnce` and the two after it.
