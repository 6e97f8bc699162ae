# Events that were refused during the roll from 0.2.0 were retried out of order

**Found by** an independent tester. A new leader refused three events, and a leader on 0.2.0 three more. `skald retry` applied them as 4, 5, 6, 1, 2, 3.

**Cause.** New leaders give ordered ids, and 0.2.0 random ones. `Retries` took every random id to be older than any ordered one.

**Fix.** It merges the two kinds by the time of their refusal.

**Cost.** None. Messages that 0.2.0 refused in the same millisecond still have no known order.

**Test.** `RetriesTest`, whose case of alternating leaders failed before.
