# `callAll` let a call pass one that had failed

**Found by** an independent tester. "Clear, add" got 500 and 200 while a handler was paused. Sent again, the list left the cart empty.

**Cause.** The node held the second call back, but the client took the 500 as finished and sent the second alone. Later batches also went on after a whole batch had got 401, and a node goes on after a 403.

**Fix.** Only success, 409, 410 and 422 are final, since no repeat can then take effect. Any other failure, a query's too, holds back its object's later calls, while other objects go on. Each call names the write before it in `after`, which covers the 403. A batch that is refused whole with 400 or 413 is halved, and its size is counted in bytes.

The Java client has [a narrower rule](java-client-passes-failed-call.md), since its queue for an object holds unrelated callers' calls.

**Cost.** A list with an invalid call gets no further for that object until the call is taken out.

**Tests.** `test_a_failed_call_holds_back_only_its_own_object`, `test_no_write_passes_a_failed_query` and `test_nothing_passes_a_batch_whose_token_was_refused`, in `clients/tests`.
