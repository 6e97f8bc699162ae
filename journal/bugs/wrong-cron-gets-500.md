# A client's wrong cron expression got 500

**Found** while writing the manual, which then excused it.

**Cause.** `turn.schedule` threw an `IllegalArgumentException`, which the runtime can't tell from a handler's own bug.

**Fix.** It throws a subclass, which a client's call turns into 400 with the field that is wrong. We did not make it a refusal: a schedule that sets a wrong cron would then have its occurrence consumed,
where now it is retried and listed. An expression that is wrong in the handler's own source also gives 400.

**Test.** `SchedulesTest.aClientIsToldWhatIsWrongWithItsCronExpression`.
