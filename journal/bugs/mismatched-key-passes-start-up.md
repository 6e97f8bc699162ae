# A node started with the key of another certificate

**Found by** an independent tester, who copied only `node.crt` after a renewal. The node ran on with no peers, and logged "General OpenSslEngine problem".

**Cause.** Nothing compared a key with its certificate, for peers or for HTTPS.

**Fix.** `KeyedCertificate` reads both kinds, signs with the key and verifies with the certificate. A mismatch exits with 2 and names both files.

**Cost.** One signature for each at start-up.

**Test.** `ClusterSetupTest.theKeyOfAnotherCertificateIsRefused`.
