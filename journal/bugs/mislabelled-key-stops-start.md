# A PKCS#8 key with a traditional label stopped a start

**Found by** an independent tester. It worked on 0.4.0, and [our check of keys](mismatched-key-passes-start-up.md) broke it.

**Cause.** That check chose its parser by the PEM label.

**Fix.** Any block that is a private key is first read as PKCS#8. It still counts only if it signs for the certificate.

**Test.** `KeyedCertificateTest`.
