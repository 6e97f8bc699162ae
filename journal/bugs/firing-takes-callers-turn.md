# A call was given the outcome of a schedule's firing

**Found by** an independent tester (a model), on one real node with three loops and no fault.

**Harm.** A deposit got 200, and never reached its account's balance. This breaks the promise that an acknowledged write is kept.

**Trigger.** A turn that waits in its object's line sets a due schedule again. That schedule's handler is quick for this object, and slow for some others, which another loop runs.

**Seen.** `checks/finds/firing-takes-callers-turn` lost one deposit in each of 3 runs, after 12, 18 and 39 s. With no slow account it lost none in 120 s (one run). Five runs of other loads, of 40 to 60 s each, lost none either.

**Cause.** `OwedFirings.fire` asks `SlowCode.isSlow`, hears no, and fires on the spot. `SlowTurns.run` asks again. All loops share the handler's score, so another can have raised it in between. The firing is then started as the line's side turn,
and the *caller's* attempt is unwound. Its next attempt finds `line.side`, and takes that outcome for its own without comparing `side.name`. So the firing's state is stored under the caller's key.
A build that printed each unwinding out of `fireNow` printed one in the run that lost a deposit, and none in six runs that lost nothing. The rest is read.

**Siblings** (read). The occurrence is not consumed, so it takes effect twice. An event, a callback, a step or an undo in a line can be replaced in the same way, so a saga could complete without a step, or be compensated without an undo.

**Fix.** A firing within another turn always runs on the loop, so the question is asked once. And a side turn's outcome goes only to the handler and the body that it ran.
The second rule alone would not do, since a call and a schedule can have the same message.

**Cost.** A handler that turns slow at that instant runs on the loop once more. Each side turn compares its body.

**Test.** `RenewalsTest.aCallKeepsItsOwnOutcomeThoughTheOwedHandlerTurnsSlowAtAnyMoment` has a second thread stand for the other loop. Before the fix, 900 renewals got 200 and 771 were applied.
Our first version sent one renewal at a time and passed, since no call was ever in a line. The seeded simulation has one thread, and so can't show this.
