# A plain refusal of a resend settled a charge that had got 422

**Found by** an independent tester, in [the fix for 409](refused-resend-passes-conflict.md). 0.4.0 fails too.

**How it showed.** A provider said "in progress" with 422, which the reader accepted. The resend got 403, and the saga was `compensated` with the charge standing.

**Cause.** We had listed the statuses that may mean work in progress. Providers choose their own.

**Fix.** The list is now of those that can't: 401, 403, 412 and 429. Any other answer that the reader did not refuse leaves the request open.

**Cost.** A plain decline that follows another error in one attempt waits for an operator, as it does when they come in two attempts.

**Test.** `CallOutcomesTest.aPlainRefusalOfAResendSaysNothingOfARequestThatMayGoOn`, and the check of this name.
