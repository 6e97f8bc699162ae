# A cut of the retention took back an earlier raise

**Found by** an independent tester, on one node: 15 s, then 1 h, then 20 s. A deposit from before the raise was applied again straight after the cut.

**Cause.** A raise rewrites no row. The extension was worked out as the present retention less the shortest earlier one, so it shrank with the present one.

**Fix.** A cut lowers the recorded shortest by as much, which keeps the difference. That may make it negative, which the encoding already carries and 0.4.0 reads in the same way. A node's own cut counts only once the shard has recorded it.

**Cost.** The stores expire by one threshold, so keys from after the cut stay longer too, until the extended ones have gone.

**Test.** `ExpiryTest.aCutTakesBackNoExtension`.
