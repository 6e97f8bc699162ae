# One stalled upload stopped all backups

**Found by** an independent tester. A connection to an HTTPS store stopped taking bytes. Ten minutes later there was no backup, and no failure had been counted.

**Cause.** The time limit closes the socket, and closing a TLS socket waits for the lock that its blocked writer holds.

**Fix.** `AbortableHttpClient` sends each request on a virtual thread, and aborts it by an interrupt, which closes the socket beneath TLS. An upload that is in another's way is freed likewise. Each `every` that a backup overruns now counts as a failure.
Apache's client would have done too, but Spring Boot changes an application's own client when it finds that library.

**Cost.** A stall still takes the two minutes of the limit.

**Tests.** `AbortableHttpClientTest` and `ScheduleTest`.
