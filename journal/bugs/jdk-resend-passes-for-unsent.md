# A request that the JDK had sent once passed for unsent

**Found by** an independent tester, with Stripe's SDK. Only POST was mended then, by a JVM flag, and the manual forbade `NotSent` for PUT and DELETE.

**Cause.** If `HttpURLConnection` fails to read an answer, it connects again, and reports only that connection's refusal.

**Fix.** It connects again from inside `HttpClient.parseHTTP`, so the failure's stack shows it. `NotSent` with such a cause is not believed, for any method and with or without the flag. This can only add doubt. The test uses a real socket, so it fails if a JDK moves that code.

**What was rejected.** Refusing to start without the flag mends only POST, and the JDK has no flag for the other methods.

**A sibling.** OkHttp resends by default, POST included. With 4.12.0 and a server that read a request and stopped, it threw a plain `ConnectException`, with the lost answer's failure only as a suppressed exception.
So a cause that suppresses an `IOException` of another class is not believed either. Refusals by each of a host's addresses are all of one class, and still are.

**What remains.** Skald sees nothing of what a library sends. If its failure keeps no trace of an earlier try, a `NotSent` after its hidden retry looks the same as a true one.

**Test.** `NotSentTest.itIsNotBelievedOfARequestThatTheJdkHadSentBefore`.
