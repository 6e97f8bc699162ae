# A handler that came back could gain a result

**Found** as a lead from earlier testing. One deploy removed a decided saga's step, and the next brought it back with a result. Both were accepted, so the saga's plan would have got null.

**Cause.** The check reads stored work only if some part is leaving, and only the running builds' parts could leave.

**Fix.** The next build's parts count too.

**Cost.** None.

**Test.** `UpgradeCheckTest.aStepGainsNoResultWhileADecidedSagaLacksIt`.
