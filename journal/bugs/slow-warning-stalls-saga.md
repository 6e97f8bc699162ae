# An action that warned of a slow charge never had its result accepted

**Found by** an independent tester, who compared ordinary actions with 0.4.0. Blocking code logged a warning when a timed `get` of the charge ran out, and the action went on with `thenCompose(watched -> charge)`. Its saga stalled with the card charged once.

**Cause.** [Only `get` and `join`](polled-request-stalls-saga.md) took such a wait back.

**Fix.** So do `getNow`, `resultNow` and `exceptionNow`, once the stage has its outcome, and returning it from the action or from a `thenCompose` on one of Skald's stages. A stage that is derived from it after it has ended stands for it.

**Rejected.** Counting any callback on the stage, or `toCompletableFuture`, which the JDK calls to compose. An action that gives up on a card may well log its late answer, and would then charge the spare card too.
Counting every derived stage fails in the same way, since `applyToEither` makes one that need not wait.

**Not covered.** A stage that is read only by `thenCombine`, `thenComposeAsync` or a callback, or by a `thenCompose` on a stage of the action's own. Its attempt is repeated, and the call stalls if every answer is as slow. `MisjudgedCallsTest.aChargeCountsIfItsStageIsCombined*` is expected to fail.

**Test.** `CallOutcomesTest.aRequestCountsIfTheActionGoesOn*` and `orIfItReturnsThatStage`. `butNotIfItOnlyGlancesAtThatStage` guards the other side.
