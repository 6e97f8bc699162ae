# Another process's payment was said to have had no effect

**Found by** an independent tester. A program repeated a deposit under its own key while no node answered, and got `outcomeUnknown()` false, though its last run had applied it.

**Cause.** The clients doubted only their own earlier tries, and keys of their own making.

**Fix.** In all three, a write under a chosen key or id is unknown unless a node has answered after looking it up: 400, 404, 409, 413, 422 or 500. Doubting those too would have a program that repeats unknown writes repeat an invalid one for ever. What remains is another process's attempt that is still on its way.

Python's table of doubts also lost its lock, which a fork could have left held.

**Cost.** A start that is refused with 429 until its time-out is now unknown.

**Test.** `test_a_chosen_key_that_no_node_has_looked_up_may_have_been_used`, in `clients/tests/test_faults.py`.
