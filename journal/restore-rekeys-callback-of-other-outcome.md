# After a restore, a callback that hears another outcome sends the same action under a new key

**Found** by an independent tester, on 7a97eb79. **Still open, with no test and no attempt.** A cancel's callback charged a fee whatever its outcome. It heard Done before the loss and Refused on the repeat,
so the fee was charged twice.

**Cause.** A callback's keys take in whether it was refused, so that "pay the seller" and "refund the buyer" of one action class can't share a key. Taking in the action's body in place of the outcome would tell those apart too.
