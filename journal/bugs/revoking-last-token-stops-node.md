# Revoking a file's last token kept its node from starting

**Found by** an independent tester, who followed the manual's advice to keep only named tokens, and then revoked the only one.

**Cause.** `revoke` left an empty file, which a starting node and `token add` both reject.

**Fix.** It leaves a random token that nobody is told, with only the scope `metrics`. Refusing to revoke would keep a leaked token alive. Accepting an empty file would take away the check that catches a secret which
failed to mount, and nodes of 0.2.0 would still refuse to start.

**Test.** `TokenCommandsTest.aFileWhoseLastTokenIsRevokedCanStillBeUsed`.
