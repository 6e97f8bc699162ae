# The test kit sent headers that a node refuses

**Found by** an independent tester, by reading. An action that set `Host` or `Content-Length`, or had a line break in a header, passed its tests and would have stalled on a real node.

**Cause.** The checks were in the node's HTTP client, and partly in its library.

**Fix.** Both now call `OutgoingHeaders.check`, and the kit fails such a request as not sent.

**Cost.** None on a node but a second look at each header.

**Test.** `OutgoingHeadersTest`, which failed before.
