# `upgrade` did not see a wide stage's queued pages

**Found by** an independent tester. A build that lacked their handler was accepted, and the saga stalled with some sellers unpaid.

**Fix.** `SagaNeeds` names the work of those pages, and that of the messages which wait with the saga.

**Test.** `WideFinalStagesTest.anUpgradeKeepsTheHandlersOfPagesThatHaveYetToRun`.
