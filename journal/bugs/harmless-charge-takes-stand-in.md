# A timer's stand-in is still stored if the charge is marked `harmless`, or races a look-up

**Found by** an independent tester, trying the fix for [an earlier stand-in](async-stage-hides-stand-in.md).

**Harm.** The bank charged a sale, and its saga completed with the result "not charged".

**Promise.** The known issue covers only "a timer on a future that the attempt did not give". Here the timer is on a stage that it did give. `docs/promises.md` still assumes that a result comes from its service's answer.

**Trigger.** The action is that of the earlier bug, with one of two changes. Its charge is marked `harmless`, as in the recipes for Stripe, Adyen and PayPal. Or its timer is on a look-up, which `applyToEither` races against the charge.

**Seen** for both in 2 runs of 2, and on 0.6.0 too. With neither change, the saga gets the bank's answer.

**Cause,** read. `AttemptHandle.gaveResult` asks for proof only if `Effect.stands`, which is false of a harmless effect. The manual says only that the mark lets a refusal follow.
In the race, the stage that timed out is known not to await the effect, so `StageOrigin.mayBeReplacedIn` asks for no proof.

**Siblings.** The rule that a hand-over must follow its effect also asks `stands` (read). In one run each, a stand-in was also stored when a plain look-up won the race, and when a timer fired on a joined stage after the answer had come.

**Test.** `checks/finds/harmless-charge-takes-stand-in`.

**Open.** `harmless` is documented to mean that the action may succeed without the effect, as for an optional receipt, so refusing its stand-in would break sound programs. The recipes use the same mark only to let a decline follow an answer, and have no timer. Parting the two meanings needs a second mark.
For the race, we could demand a traced result after any timer has fired. That would repeat for ever a sound action whose optional look-up always times out, and whose result comes through an `Async` method. Neither was built.
