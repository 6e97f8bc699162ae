# A service's own trust manager can switch off the check of the host's name

**Still open.**

**Found** by an independent tester, by reading, and then shown over real sockets.

**Cause.** `Dialer` asks the JDK to check the name. The JDK leaves that to the trust manager if it is an `X509ExtendedTrustManager`, so one that ignores the connection checks no name. The JDK's own managers, and a plain
`X509TrustManager`, are not affected.

**Not tried.** An `SSLContext` does not give up its trust managers, so the name would have to be checked again after the handshake, and the JDK has no public class for that.

**Test.** `SecureCallsTest.theHostIsCheckedThoughTheApplicationsTrustManagerDoesNot` is expected to fail.
