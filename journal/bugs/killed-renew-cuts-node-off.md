# A renewal that was killed left a key and a certificate that did not match

**Found by** an independent tester, who killed `skald renew` at its second rename. At its next start the node reached no peer.

**Cause.** Two files can't be renamed at once, though `Secrets.write` said that it did so.

**Fix.** The new key is first added to the key's file. Then the certificate is replaced, and then the old key is dropped. A node takes whichever key matches, so every state in between works.
Keeping the old key would have been one rename, but a renewal would no longer retire a key.

**Cost.** One more rename. Release 0.4.0 reads only a file's first key, so for its nodes an interrupted renewal must still be repeated.

**Test.** `ClusterSetupTest.aRenewalThatStopsBeforeItsCertificateIsWrittenLeavesAWorkingPair`, in place of the test of the two-file write.
