# An undo was given a result that no step had returned

**Found by** an independent tester, on real nodes. A deploy turned a `Step` into a `StepWithResult`. An earlier saga's undo got `Taken[cents=0]`, and returned nothing.

**Cause.** A build's schema leaves out a `Void` result, so the new one had nothing to be compared with. The reader of old formats then took no bytes for `{}`.

**Fix.** Having no result is one of the [duties](upgrade-accepts-action-without-undo.md) that a build records. 0.4.0's history shows it too, by a message with no result beside it. A build that adds
one goes ahead only once no stored work needs that handler or action. If it is forced, a step's undo stalls.

**Rejected.** Treating it as any other change of type. No migration can make a result from nothing, so the change would be barred for ever.

**Not covered.** An action's `Void` is stored as a null, which any action may return. So after a forced deploy its undo gets null.

**Cost.** Such a deploy waits for the sagas that hold the step.

**Test.** `AddedResultTest`.
