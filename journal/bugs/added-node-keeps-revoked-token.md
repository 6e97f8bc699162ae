# An added node kept a revoked token

**Found by** an independent tester, whose nodes all named one token file. A line deleted from it still worked at the node that `add-node` had made.

**Cause.** `NodeSetup` dropped the whole `[http]` table, and gave the new node a private copy of the tokens that nobody knew of.

**Fix.** A token file that lies outside the first node's folder, by its path or through a link, is named in the new node's settings and not copied. So is a certificate with its key, and `maxConnections` is kept.
A certificate inside the first node's folder is still not taken, since it names that node's host.

**Test.** `TokenCommandsTest.aNewNodeSharesWhatTheFirstReadsFromOutsideItsFolder`.
