# An odd host name halted every node, after every restart

An independent tester (a model) found it on real processes. A webhook address with an acute accent, or a host of over 255 characters, did it through a
proxy.

**Cause.** Such a name is never looked up when there is a proxy. Netty and TLS then threw in a task of the loop, and the stored call was repeated by
each new leader.

**Fix.** `Origin` refuses a name that DNS could not hold, so the call fails as unsent and is listed. Dialling and writing also catch any exception,
and fail only that request.

**Cost.** None.

**Test.** `OddHostTest`.
