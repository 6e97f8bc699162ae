# After a restore, a saga whose input has the time charges again

**Open.** **Found by** an independent tester. A keyed call's handler starts a saga with `turn.now()` or a counter in its input. The call is lost in a restore and repeated exactly, and the saga charges under a new key. 0.2.0 does the same.

**Cause.** `SagaEngine.start` makes the nonce from the saga's id and its input, which the handler builds anew. The callback of its end is named by that nonce, so its actions get new keys too, which the tester filed as
`restore-rekeys-callback-of-dated-saga`. That part was right for a few commits, while the callback was [named by its request](restore-rekeys-refused-start.md), and we [took that back](restore-rekeys-callback-of-other-starter.md).

**Weighed, and not built.** Leaving the input out would give a lost saga's keys to a new, different one under the same id, such as "order-" and a counter, whose charge would then be skipped.
Hashing the starter's cause in place of the input has no such cost, but gives new keys when another request starts the same saga.

**Test.** `RestoredChainsTest.aSagaAndItsCallbackKeepTheirKeysThoughItsInputHasTheTime`, which is expected to fail.
