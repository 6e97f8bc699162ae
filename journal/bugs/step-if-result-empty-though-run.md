# The result of `stepIf` was empty though its step ran

**Found by** an independent tester, on real nodes. A plan credited a courier if an earlier conditional debit `isPresent()`. The saga completed with the debit alone.

**Cause.** A plain step's result is null, and the planner wrapped it with `Optional.ofNullable`.

**Fix.** The `Optional` of a step that ran and gave null holds an instance of `Void`, made as deserialization would make one. Any other marker fails the cast in
`map(nothing -> ...)`. At first it stood for a null of any type, which [broke plans](conditional-null-result-breaks-plan.md).

**Rejected.** Failing any plan that reads such a result, with a new `Progress.ran` in its place. Stored sagas past their point of no return would have stalled.

**Cost.** One use of `jdk.unsupported`. As a saga's own result such an `Optional` is still null, since JSON has nothing else for it.

**Test.** `PlansTest.aConditionalStepWithNoResult*`, which failed before.
