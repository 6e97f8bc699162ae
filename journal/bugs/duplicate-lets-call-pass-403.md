# A repeat let a call pass one that had got 403

**Found by** an independent tester, in all three clients. Of "clear, add, add" to one cart, the first got 403, the second had been applied before under its key, and the third ran. Sent again with the right token, the list cleared the third away.

**Cause.** The gateway takes forbidden calls out of a batch, so only `after` holds the others back. A repeat is answered from its key before its `after` is looked at, and the third call named only the repeat. The same happened if it named a second forbidden call that had been applied before.

**Fix.** `Batch.screen` follows the chain of `after` through the batch. A call that is two or more steps behind a forbidden one is made to follow a key that no call has. So it gets 412, or its first answer if it is a repeat. No client or leader changes.

**Rejected.** Checking `after` before the key. A repeat would then lose its answer once its predecessor's key had expired.

**Cost.** Such a call gets 412 also if the forbidden one was applied earlier, by another token. It runs once that one is left out.

**Tests.** `ScopesTest.aRepeatLetsNoCallPassOneThatIsForbidden`, and `checks/finds/duplicate-lets-call-pass-403`.
