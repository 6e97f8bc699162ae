# `upgrade` does not see the queued pages of a wide final stage

Found by an independent tester. 0.4.0 has it too.

**Harm.** The upgrade accepts a build that lacks a handler which stored work needs. The saga stalls past its point of no return, with the money debited and some sellers unpaid, until the handler is deployed again.

**Promise.** upgrades.md: the command "checks that the build can finish all stored work", and refuses one that lacks the handler or action of a step.

**Trigger.** No fault. A final stage of over 5,000 pieces is under way, and only pages that have yet to run use the handler that the build removes.

**Cause.** `SagaNeeds.of` goes through the saga's branches and `FinalPages.applied`, but not the pages that are stored and queued. Those are never planned afresh.
`restore --classpath` uses the same code.
