# A callback that ended the process on one outcome held up its object's sound callbacks

**Found by** an independent tester. After two deaths, the callbacks of ten sound sagas waited with the fatal one.

**Cause.** A callback's fingerprint had its body but not its outcome, so equal callbacks were one piece of work. For the same reason a sound one could clear the fatal one's count.

**Fix.** The fingerprint includes the outcome, as [an undo's](fatal-undo-holds-up-sound-steps.md) includes its step's result.

**Cost.** A callback that is fatal whatever the outcome ends the process twice for each distinct outcome.

**Test.** `FatalSagaWorkTest.aCallbackThatIsFatalOnOneOutcomeHoldsUpNoOther`, which fails without the fix.
