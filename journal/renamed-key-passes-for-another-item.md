# A renamed key passed for another item of a batch, and the card was charged twice

**Found by** an independent tester, on real nodes. A deploy changed a charge's key from the customer to the order, and added a field, while an answer was on its way. Both bodies
held both. The saga completed with two charges. Release 0.2.0 does the same.

**Cause.** The fix of [resumed-batch-of-requests-stalls](resumed-batch-of-requests-stalls.md) took two requests for two items if each key named values of its own body. It never
asked whether the other body held them too.

**Fix.** Each key must also name something that the other's body lacks. Otherwise the call stalls, and is listed.

**Rejected.** Asking that of only one of the two. The deploy that renames the key may also add the order to the body, or drop the customer from it.

**Cost.** A resumed batch stalls if one item's id is also a value in another's body, such as item 1 and a quantity of 1. Release 0.2.0 finishes that batch, and
`aBatchMayLeaveOutAnItemThatIsAValueInAnothersBody` is marked as expected to fail. A deploy that replaces the old word with the new in both key and body still passes for another
item, as in 0.2.0.

**Test.** `RepeatedCallsTest.aKeyRenamedToAnotherValueOfItsBodyStallsItsCall`. All three of its cases sent two requests before.
