# A start's callback got other keys if the start was refused in one cluster and taken in the other

**Found by** an independent tester. Two keyed requests started one saga, and each one's callback charged a fee. After a restore they were repeated in the other order, and both fees were charged again.

**Cause.** A refused start's callback was named by the request, and that of a saga's end by the saga.

**Fix.** Both are named by the turn that asked for the start. The saga names it only if that turn has no name, as with an event or a call without a key.

**Cost.** If the start came from the callback of a call that such a turn made, the end's callback now gets new keys after a restore, like the rest of that chain and as in 0.2.0.

**Test.** `RestoreTest.aStartsCallbackKeepsItsKeysWhetherOrNotItIsRefused`.

**Open again.** That fix [made a commoner program pay twice](restore-rekeys-callback-of-other-starter.md), and was taken back. The test is expected to fail.
