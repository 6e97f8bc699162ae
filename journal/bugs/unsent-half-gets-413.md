# `callAll` gave unsent calls a 413, and a batch ignored `Skald-After`

**Found by** reading, as two leads.

**Cause.** A batch's 400 or 413 was noted on every call before it was halved. A call that was then held back kept it, so its caller would drop a sound call as too large. And `/v1/batch` never read the header, so its calls did not wait.

**Fix.** Halving leaves each call at 429. A batch with `Skald-After` gets 400, as one with `Idempotency-Key` does.

**Cost.** None.

**Tests.** `test_the_unsent_half_of_a_batch_is_not_called_too_large` in `clients/tests`, and `RoutesTest`.
