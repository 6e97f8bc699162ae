# A query in `callAll` saw a later write

**Found by** an independent tester. After a node's death, "add, list, clear" gave an empty listing for 215 of 139,960 carts, in TypeScript and likewise in Python.

**Cause.** The three went in one batch. Its repeat recognised the writes by their keys, and ran the query anew.

**Fix.** A write goes in a later round of batches than the queries before it to its object. Ending the batch at each such write would have made a request for each cart. The HTTP page gives other clients the same rule.

**Cost.** One more round trip for each time that one object turns from a query to a write.

**Test.** `test_a_repeated_query_sees_the_writes_before_it_and_no_others`, in `clients/tests/test_proxies.py`, which runs all three clients behind a proxy that loses the first answer to each batch.
