# A busy node answered no new connection after a pause

**Found** by an independent tester. After a pause of 5 s under 300 reads a second, a node with 4 ms handlers answered nothing on a new connection, not even `/health`, until the load stopped. 0.2.0 did the same.

**Cause.** On epoll, Netty's listener accepts one connection for each poll, and a loop polls once a round: about 140 a second at 7 ms a round. Clients that had timed out reconnected faster than that. The kernel's queue grew longer than their time-out, so every connection was dead when its turn came.

**Fix.** `Sockets.listen` accepts up to 16 in a round, for clients and for peers. The tester proposed 64, but each connection may bring a TLS handshake into the round. The limits on undecided and unauthenticated connections apply to each one as before.

**Measured.** With plain HTTP and with TLS, all reads are answered again in the first 5 s after the pause. With TLS, writes on old connections waited at most 0.12 s meanwhile.

**Test.** `ReactorTest.connectionsThatHaveWaitedAreAcceptedManyInARound` and the one after it.
