# An embedded node could not start after five years

**Found by** an independent tester, with a folder made 1,826 days before. `skald renew` refuses such a folder.

**Cause.** A lone node checked its certificate for peers, which it never uses.

**Fix.** It no longer reads it. That check also caught an edited number of shards, but the data folder's identity does so too.

**Test.** `SkaldTest.anEmbeddedNodeKeepsItsDataAndTakesUpNewTokens`, whose last start has no certificate.
