# A repeated `add-node` kept a token that had been revoked

**Found by** an independent tester, by reading. If the command dies between writing the new folder and `cluster.json`, `token revoke` does not know of that folder, and a repeat took it as it was.

**Fix.** The tokens are copied in every run, under the same lock as before.

**Test.** `TokenCommandsTest.aRepeatedAddNodeLeavesNoTokenThatWasRevokedMeanwhile`.
