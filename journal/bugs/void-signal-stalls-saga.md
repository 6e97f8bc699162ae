# A wait for `void.class` stalled on its signal

**Found by** an independent tester, on a real node, before any release had it.

**Cause.** A saga now waits rather than read null for a signal that has gained a body. That check knew only `Void.class` as the type with none.

**Fix.** It boxes the type first, as the check of a sender's value does.

**Test.** `CatalogTest.aWaitForVoidNeedsNoBody`.
