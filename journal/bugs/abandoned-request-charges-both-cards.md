# An action that stopped waiting for one card charged a second

**Found by** an independent tester, on real nodes. The action gave a charge one second with `orTimeout`, and then charged a spare card. Both were charged.

**Cause.** A new key was barred only after a request's own failure. An abandoned request looked like one of several in parallel.

**Fix.** Nothing new begins, and no result is accepted, once an action has gone on without a request. It can do that in three ways, and each is closed:

| the action | what notices |
| --- | --- |
| Completes or cancels the stage, or one derived from it | `WatchedStage`, before the action's next code runs. |
| Is woken by a timer on another stage, such as `allOf(...).orTimeout` | `AttemptHandle`: the code that asks is neither the runtime's call nor the thread that asked for the open request. |
| Races the request against a look-up or blocking work | Their ends are held back until the open requests have answered, so the request wins. |

**Rejected.** Watching only the request's own stage, which one `thenApply` defeats. Barring every new key while a request is open, which stalls sound chains that run side by side.

**Not covered.** A timer on a stage that Skald did not make, whose code then waits until the request has been answered before it asks for anything. That can't be told from code that waited for the answer.
We tried barring anything new from any thread but the runtime's, once a request has been sent. That kept the spare card from being charged, but stalled two sound actions in our tests, such as `MisjudgedCallsTest.anActionMayPauseBetweenItsRequests`.
That one makes the same calls on Skald at the same times as the faulty one, and `allOf` calls no method of its arguments that a subclass could override. Another cure was weighed only on paper. Running the action again with instant answers would repeat its own clients' calls, even under `withMaxAttempts(1)`.

**Cost.** A look-up beside a slow request is heard of later. Several threads that each send a request now stall, as the manual already said they might.

**Test.** `CallOutcomesTest.aSpareCard*`, `norBesideBlockingWork*` and `aResultThatTookThePlace*`. `chainsOfRequestsRunSideBySide` guards the other side.
