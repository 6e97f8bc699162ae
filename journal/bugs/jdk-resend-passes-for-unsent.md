# A request that the JDK had sent once passed for unsent

**Found by** an independent tester, with Stripe's SDK. Only POST was mended then, by a JVM flag, and the manual forbade `NotSent` for PUT and DELETE.

**Cause.** If `HttpURLConnection` fails to read an answer, it connects again, and reports only that connection's refusal.

**Fix.** It connects again from inside `HttpClient.parseHTTP`, so the failure's stack shows it. `NotSent` with such a cause is not believed, for any method and with or without the flag. This can only add doubt. The test uses a real socket, so it fails if a JDK moves that code.

**What was rejected.** Refusing to start without the flag mends only POST, and the JDK has no flag for the other methods.

**What remains.** Skald sees nothing of what another library sends, so a `NotSent` after its hidden retry looks the same as a true one.

**Test.** `NotSentTest.itIsNotBelievedOfARequestThatTheJdkHadSentBefore`.
