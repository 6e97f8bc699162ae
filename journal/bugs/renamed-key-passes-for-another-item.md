# A renamed key passed for another item of a batch, and the card was charged twice

**Found by** an independent tester, on real nodes. A deploy changed a charge's key from the customer to the order, and added a field, while an answer was on its way. Both bodies
held both. The saga completed with two charges. Release 0.2.0 does the same.

**Cause.** The fix of [resumed-batch-of-requests-stalls](resumed-batch-of-requests-stalls.md) took two requests for two items if each key named values of its own body. It never
asked whether the other body held them too.

**Fix.** Each key must also name a value that its own body holds more often than the other's does. Otherwise the call stalls, and is listed.

**Rejected.** Asking that of only one of the two. The deploy that renames the key may also add the order to the body, or drop the customer from it.

**Failed on the way.** The first fix asked that the other's body lack the value altogether. That stalled the earlier tester's batch again: every refund held the saga's id,
`undone/1`, and the item that was done was `1`. `aBatchMayLeaveOutAnItemThatIsAValueInAnothersBody` keeps that case.

**Cost.** A resumed batch stalls if another item's body holds an item's id as often as its own does, such as item 1 of quantity 2 and item 2 of quantity 1. A deploy that replaces
the old word with the new in both key and body still passes for another item, as in 0.2.0. `aDeployThatReplacesAWordInBothKeyAndBodyStallsItsCall` is expected to fail.

**Test.** `RepeatedCallsTest.aKeyRenamedToAnotherValueOfItsBodyStallsItsCall`. All three of its cases sent two requests before.

**Since replaced** by [a rule that compares no words](requests-matched-by-resemblance.md).
