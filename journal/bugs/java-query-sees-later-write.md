# The Java client's query saw a later write

**Found by** an independent tester. Under kills and pauses, "add, list, clear" gave an empty listing for 505 of 117,443 carts.

**Cause.** `Line.fill` put a write in the batch of an unanswered query, [as the other clients did](call-all-query-sees-later-write.md).

**Fix.** An object's share of a batch ends before a write that follows a query. Nothing was ever pipelined behind a query.

**Cost.** An object whose queries and writes alternate takes a round trip for each pair.

**Test.** `test_a_repeated_query_sees_the_writes_before_it_and_no_others`, in `clients/tests/test_proxies.py`, which runs all three clients behind a proxy that loses the first answer to each batch.
