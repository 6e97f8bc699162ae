# After a restore, a saga whose input has the time charged again

**Found by** an independent tester. A keyed call's handler starts a saga with `turn.now()` or a counter in its input. The call is lost in a restore and repeated exactly, and the saga charges under a new key. 0.2.0 does the same.

**Cause.** `SagaEngine.start` made the nonce from the saga's id and its input, which the handler builds anew. The callback of its end is named by that nonce, so its actions got new keys too, which the tester filed as
`restore-rekeys-callback-of-dated-saga`. That part was right for a few commits, while the callback was [named by its request](restore-rekeys-refused-start.md), and we [took that back](restore-rekeys-callback-of-other-starter.md).

**Fix.** If a turn has read the time, and the input holds that very millisecond, the start carries a cause from the turn (format 3), which is hashed in place of the input. No repeat can have such an input, so no key that was right changes.
A sender's clock can give the same millisecond, so a time that is also in the turn's message or outcome does not count.

**Cost.** A search of the input, if its turn has read the time, and eight bytes in such a start. If a time in the object's state is by chance the very millisecond of the turn, and goes into the input, the repeat gets new keys.

**Still open:** a counter, a value that is worked out from the time, and a dated saga that another request starts. These were weighed, and not built:

| Idea | Why not |
| --- | --- |
| Leave the input out | A new, different saga under a lost id, such as "order-" and a counter, would get the lost keys, and its charge would be skipped. |
| Name every saga by its starter, or every one whose turn read the time or changed the state | It pays twice when another request starts the same saga, which is the bug that we took a fix back for. |
| Hold such sagas after a restore | Most handlers change their state, and many read the time for it. Their keys are right, and all their purchases would wait for a day. |
| Run the handler again at other times, and compare the inputs | It finds deadlines too. But every such turn would run two or three times, against its time-out and its limit of reads off the loop. |
| Take any time that is a whole number of minutes from the turn's | A stored time would now and then match by chance, and lose keys that are right. |

**Test.** `RestoredChainsTest.aSagaAndItsCallbackKeepTheirKeysThoughItsInputHasTheTime`, which was expected to fail, and `soDoTheyIfItHasTheTimeAsANumber`. `anotherRequestsDatedSaga*`, `soHasThatOfARequest*` and `aTimeFromTheClient*` guard the other keys.
`soDoTheyIfItHasADeadline` and `soDoTheyIfItHasACounter` are expected to fail.
