# Nothing said that the certificate for clients had ended

**Found by** an independent tester, with an `http.certificate` that had ended the day before. The metric gave it five more years.

**Cause.** Only the certificate for peers was watched.

**Fix.** `CertificateWatch` has every certificate in use: for peers, the authority's, and the chain for HTTPS. The metric is the first end. The notice is at most a quarter of a certificate's life, or one of 90 days would always draw it.

Such a node still starts. It can replicate and finish sagas, and one certificate often serves all nodes, so refusing would turn any restart into the loss of a replica.

**Test.** `ClusterSetupTest.everyCertificateInUseIsWatchedAndNoOther`.
