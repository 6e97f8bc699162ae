# `upgrade` lets a step gain a result that a decided saga lacks

Found by an independent tester. 0.4.0 has it too.

**Harm.** The plan gets null for a result that the step never gives as null. The saga stalls past its point of no return with a `NullPointerException`, its stock reserved and nothing shipped.
By reading, a plan that only passes the result on sends null with no error, and a `stepIf` that ran reads as skipped.

**Promise.** upgrades.md: the command "checks that the build can finish all stored work", and refuses a build that gives a handler "a result where it had none".

**Trigger.** No fault. A `Step` becomes a `StepWithResult`, and a final step uses the result, while a saga is past its point of no return.

**Cause.** `Duty.NO_RESULT` counts only while stored work names the handler. For a step with no result, only its key at the object does, and `decideToFinish` frees that.
`Planner.Done.decode` then gives null for the branch, which has no detail.
