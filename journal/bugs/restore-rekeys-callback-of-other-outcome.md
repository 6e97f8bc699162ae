# After a restore, a callback that heard another outcome sent the same action under a new key

**Found by** an independent tester. A cancel's callback charged a fee whatever its outcome. It heard Done before the loss and Refused on the repeat, so the fee was charged twice. A saga's callback did the same if the saga ended the other way.

**Cause.** A callback's keys took in whether it was refused, so that "pay the seller" and "refund the buyer" of one action class could not share a key.

**Fix.** They no longer do. As in any other turn, a call is named by its action and its place. One cause never has both outcomes in one cluster, so no key is used twice there.

**Rejected.** Taking in the action's body. A body that holds the time or a counter would then get a new key in every repeat, and not only in those whose outcome differs.

**Cost.** If the outcome does differ, that refund has the key of the lost payment, so the money moves once, to the seller. Before, it moved to both. The manual lists this among what to reconcile.
`Callback.unknown` keeps keys of its own, since it can run before `apply` for one call.

**Test.** `RestoreTest.aCallbackKeepsItsKeysThoughItHearsAnotherOutcome` and `soDoesThatOfASagaThatEndsTheOtherWay`, which failed before.
