# A conditional step that gave null broke its plan

**Found by** an independent tester, on real nodes, before the change that caused it was released. A `stepIf` gave a null `String`, which the plan read with `orElse`. The saga
stayed `running` after its charge, with `Void cannot be cast to String`. Release 0.2.0 completes it.

**Cause.** The fix of [step-if-result-empty-though-run](step-if-result-empty-though-run.md) put an instance of `Void` in place of any null result, whatever its type.

**Fix.** The planner uses that instance only if the work has no result or its declared type is `Void`. Any other null gives an empty `Optional`, as it always did.

**Cost.** For such a result, empty means "skipped or null". An `Optional<String>` has no way to be present and hold nothing. The manual says so.

**Test.** `PlansTest.aConditionalResultThatIsNull*`, which failed before.
