# An action's second run charges a spare card

**Found by** an independent tester. It is a regression from [the second run](own-future-hides-timer.md): 0.6.0 and 929b5a6eb pass.

**Harm.** A sale is charged to both cards, and completes. Nothing is listed.

**Promise.** No wallet is charged twice. The manual says of the second run that "no timer can stand in for that answer".

**Trigger.** An action returns `timer.applyToEither(charge, ...)`, and hands over to a spare card if the timer wins. The timer ends at a given time, such as a quote's end.
The charge wins, and the action then looks up its receipt, during which that time passes. No fault is needed.

**What was seen.** 3 of 3 sales charged both cards, in each of two runs. With the timer a minute away, none did.

**Cause,** read and not confirmed by a change. The first run's result is right but untraced, so the action runs again. Both stages are now complete, and `applyToEither` takes the timer's.
`AttemptHandle.handOverInDoubt` believes any hand-over that the second run makes within `run`, and `CodeAttempt` lets that replace the first run's result.
The fix assumes that no timer can give up on a complete stage, but a timer can be complete too.

**Siblings,** not tried. `anyOf(timer, charge)`, a future that many calls share, such as a breaker's, and a stand-in result in place of the hand-over.
A first run that gave a result and a second that hands over disagree, which Skald can see.

**Test.** The check of this name.

**Fix.** The second run is undone, so [the bug that it had mended](own-future-hides-timer.md) is open again.
