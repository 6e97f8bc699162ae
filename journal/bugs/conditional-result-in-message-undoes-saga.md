# Passing a conditional step's `Optional<Void>` to a later step undid the saga

**Found by** an independent tester, by reading, before the change that caused it was released. The test kit showed it: "this Void would come back as null".

**Cause.** [Such an `Optional` is now present](step-if-result-empty-though-run.md) if its step ran, but JSON had only null for what it holds, so the message failed its read-back.

**Fix.** It is stored as `true`, and read back as present. Release 0.2.0 reads anything as null for a `Void`, and so sees the empty `Optional` that it always did.
Letting it come back empty would have told the later step that the earlier one had not run.

**Cost.** Such a field shows as `true` in journals. [Results and requests](published-void-shows-true.md) have null.

**Test.** `PlansTest.aLaterMessageCanCarryWhetherAConditionalStepRan`, which failed before.
