# A HEAD of a large file was never answered

**Found by** an independent tester, on real nodes. Every attempt failed with "an answer of over 4194304 bytes", as did a 304. Over HTTP/2, 9 KB of headers were a broken answer.

**Cause.** Netty's aggregator rejects by `Content-Length` alone, and HTTP/2 had Netty's default limit on headers.

**Fix.** Only the bytes that come are counted, and both protocols take heads of 32 KiB.

**Cost.** An answer that really is too large is read for 4 MiB before it fails.

**Test.** `HttpCallerTest.anAnswerWithNoBody*` and `SecureCallsTest.http2TakesAsLongAHead*`, which failed before.
