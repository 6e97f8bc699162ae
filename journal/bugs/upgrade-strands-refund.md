# An upgrade could drop the action that a refund needed

**Found by** an independent tester: a saga had charged a card and was waiting for a signal, a build without that action was accepted, and a cancel could not refund.

**Cause.** The check counted actions only among unsettled calls. An applied call lives on only in its saga's rows.

**Fix.** A running saga names the handler or action of every branch that it may still send again, undo, or read the result of. Whether the plan will really read a result is not known, so any stored result counts.

**Test.** `SagasAcrossBuildsTest.aBuildThatCouldNotRefundARunningSagaIsRefused`.
