# An action that polled its request never had its result accepted

**Found by** an independent tester, who compared ordinary actions with 0.4.0. Blocking code looped on `charge.get(50 ms)`, and returned the charge's own result. Every attempt was rejected, and the saga stalled with the card charged once.

**Cause.** [Our fix for abandoned requests](abandoned-request-charges-both-cards.md) took a timed `get` that ran out for giving up, for good.

**Fix.** Such a wait abandons the request only until a `get` or `join` of the same stage has its outcome. Nothing new can begin in between.

**Its sibling stays open.** In `held-look-up-stalls-saga`, a provider answers a charge only after a confirmation that follows a look-up. Skald holds the look-up's answer back while the charge is open, so the call stalls.
The runtime sees the same events if the look-up is a timer, and the second request a spare card: a look-up ends, and a new key is asked for beside an open request. Watching `applyToEither` would miss `anyOf` and `isDone`.
So letting the first through lets the second through, and charges two cards. The changelog has the upgrade step.

**Test.** `CallOutcomesTest.aRequestThatWasPolledCountsOnceTheActionHasReadItsStage`. `nothingNewBeginsWhileAPolledStageIsUnread` guards the other side.

Other ways to read the stage [were added later](slow-warning-stalls-saga.md).
