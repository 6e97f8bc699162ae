# `skald renew` could leave a new key beside an old or a cut certificate

**Found by** an independent tester, by reading. A node that started between the two writes exited.

**Cause.** The key was replaced and synced, and then the certificate was overwritten in place. A full disk or a kill at that point was worse than the race: with a cut certificate, a repeat of `renew` failed too.

**Fix.** Both are written and synced under other names, and then renamed one straight after the other.

**What remains.** Two renames are not one. A node that reads between them exits, and starts the next time. After a kill between them, run `renew` again. Keeping the old key would need only one file, but renewal is also how a key is changed.
A renewed certificate keeps its owner and group, and like the key is closed to others.

**Test.** `ClusterSetupTest.aRenewalNeverCutsTheCertificateThatANodeIsReading` and `aKeyStaysIfItsCertificateCannotBeWritten`.
