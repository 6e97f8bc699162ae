# `upgrade` retires the plan that a kept signal names, and the signal then blocks its saga

Found by an independent tester. 0.4.0 has it too.

**Harm.** A refused signal, whose sender has already paid, can never be delivered. Once an operator retries it, all handlers' later signals and cancels to that saga wait behind it.
The saga's time runs on, so it is undone for want of a signal that was sent in time.

**Promise.** upgrades.md: the command "checks that the build can finish all stored work", including "a message that is on its way, parked or refused". sagas.md: a handler's signals arrive once and in order.

**Trigger.** No fault. A handler signals a saga that has not started, with no callback. A deploy replaces plan 1 with plan 2, which takes the same signal. The saga starts, and the operator runs `skald retry`.

**Cause.** `Interventions.valueOf` needs the version that the signal was sent for. `StoredWork.partsNeeded` names only the callback of an `Envelope.Signal`, and not that version.
By reading, `SagaNeeds` also leaves out a saga's `DeferredMessages`, with their callbacks.
