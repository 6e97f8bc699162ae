# After a restore, a saga whose input has the time charged again

**Found by** an independent tester. A keyed call's handler starts a saga with `turn.now()` or a counter in its input. The call is lost in a restore and repeated exactly, and the saga charges under a new key. 0.2.0 does the same.

**Cause.** `SagaEngine.start` made the nonce from the saga's id and its input, which the handler builds anew. The callback of its end is named by that nonce, so its actions got new keys too, which the tester filed as
`restore-rekeys-callback-of-dated-saga`. That part was right for a few commits, while the callback was [named by its request](restore-rekeys-refused-start.md), and we [took that back](restore-rekeys-callback-of-other-starter.md).

**Fix.** `turn.now()` gives one instance in a turn. If a saga's input holds that instance, `DatedInput` writes the input once more with a fixed time in those places. The start carries the loose hash of that, joined with the turn's own name (format 3), which names the saga with its id.
Only a keyed request's own turn does this.
The stored input is unchanged. On a whole minute nothing is left out, since `truncatedTo(DAYS)` gives the same instance at midnight, and a repeat does have that day.

**Taken back.** We first searched the input's text for the turn's millisecond, and then named the saga by its starting turn and not by its input. An independent tester broke that in three ways.
Another purchase under the lost id took its keys and went unpaid (`dated-saga-takes-other-purchases-keys`). A client's time of the same millisecond was taken for the turn's, and its repeat paid twice (`client-time-taken-for-turns`).
And the turn's time was missed if its message had it too (`handed-on-time-hides-dated-saga`, which stays open for epoch milliseconds). Text can't show where a value came from.

**Corrected.** The second attempt named the saga by the blanked input alone. The next independent tester broke that too:

- A customer bought the same item again under a lost id, and it went unpaid (`same-item-again-goes-unpaid`). We had changed a test that said so, to fit the design. It is back, and the turn's name is part of the saga's.
- Two parallel calls swapped keys (`dated-basket-swaps-its-keys`). They are placed by their bodies, in which a part of over 128 bytes was replaced by its hash, so the time decided their order. That limit is now 64 KiB there.
- A turn that started 8,000 dated sagas passed its time-out (`dated-fan-out-is-quarantined`). The hash is now taken outside the handler's time.
  On crowded cores the tester's script then got 200 in four runs of four, but each still passed the time-out once, so the script still fails. The second write of each input remains.

**Corrected again.** A third tester found that a callback's or a step's turn is named by its saga, so another request's purchase took its keys (`chained-dated-saga-goes-unpaid`). Those turns now get new keys, as before.
That tester also showed that parallel calls still swap keys if the plan derives their ids from the time (`dated-plan-swaps-derived-calls`), and advised taking the whole fix back.
We kept it. Such a program was already charged twice, and without the fix so is every ordinary saga with a time in its input. That case is open, as `aDatedSagasCallsKeepTheirKeys*` shows.

**Cost.** A keyed turn that has read the time writes each saga's input twice, and a dated start has eight more bytes.
A handler that chooses between its client's time and the turn's, and takes the turn's when they are equal, gives its repeat new keys. It already did whenever its client's clock was ahead.

**Still open:** a dated saga that an event or another request starts, a counter, an earlier turn's time, any value that is worked out from the time, such as epoch milliseconds, a field with its own serializer, and a turn on a whole minute. These were weighed, and not built:

| Idea | Why not |
| --- | --- |
| Leave the input out | A new, different saga under a lost id, such as "order-" and a counter, would get the lost keys, and its charge would be skipped. |
| Name every saga by its starter, or every one whose turn read the time or changed the state | It pays twice when another request starts the same saga, which is the bug that we took a fix back for. |
| Hold such sagas after a restore | Most handlers change their state, and many read the time for it. Their keys are right, and all their purchases would wait for a day. |
| Run the handler again at other times, and compare the inputs | It finds deadlines too. But every such turn would run two or three times, against its time-out and its limit of reads off the loop. |
| Take any time that is a whole number of minutes from the turn's | A stored time would now and then match by chance, and lose keys that are right. |

**Test.** `DatedInputTest`, and `RestoredChainsTest.aSagaAndItsCallbackKeepTheirKeysThoughItsInputHasTheTime`. `BodyDigestTest.bodiesSort*`, `anotherRequestsDatedSaga*`, `soHasOneThatACallback*`, `anotherDatedPurchase*`, `soHasThatOfARequest*` and `aTimeFromTheClient*` guard the other keys.
`soDoTheyIfAnEventStartsIt`, `soDoTheyIfAnotherRequestStartsIt`, `soDoTheyIfItHasTheTimeAsANumber`, `soDoTheyIfItHasADeadline` and `soDoTheyIfItHasACounter` are expected to fail.
