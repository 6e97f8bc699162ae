# The Spring example lost the invoices of completed purchases

**Found by** an independent tester, who killed the example's one node. Of 292 completed purchases, 20 had no invoice.

**Cause.** H2 returns from a commit up to 500 ms before it writes it. The step was recorded as applied while its row was only in the node's heap.

**Fix.** `Invoices` follows each change with `CHECKPOINT SYNC`, and so does a repeat that finds its row, since the first attempt may have died before its sync.
An undo that finds no row now fails, and is listed. The manual says that an action may return only once its change is durable.
`WRITE_DELAY=0` was not enough: it does not sync, and it is lost when the URL is overridden.

**Cost.** One sync for each invoice or cancellation.

**Test.** `PackagedJarIT` now kills the node straight after a purchase. Without the fix, the cancellation before it was lost too. No power cut was tried.
