# A service's own trust manager can switch off the check of the host's name

**Found** by an independent tester, by reading, and then shown over real sockets.

**Cause.** `Dialer` asks the JDK to check the name. The JDK leaves that to the trust manager if it is an `X509ExtendedTrustManager`, so one that ignores the connection checks no name. The JDK's own managers, and a plain
`X509TrustManager`, are not affected.

**Fix.** With an application's own `SSLContext`, `HostNames` checks the certificate's names after the handshake, before anything is sent. An `SSLContext` does not give up its trust
managers, so they can't be wrapped.

**Rejected.** Apache HttpClient's verifier. Spring Boot changes an application's HTTP client when it finds that library on the class path.

**Cost.** A service that was reached under a name which its certificate lacks is no longer called, and its calls are listed.

**Test.** `SecureCallsTest.theHostIsCheckedThoughTheApplicationsTrustManagerDoesNot`, which was expected to fail, and `HostNamesTest`.
