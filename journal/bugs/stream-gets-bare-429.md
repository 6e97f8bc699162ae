# A browser's stream got a bare 429

An independent tester (a model) filled a node's memory for requests with large answers. Over a thousand server-sent watches then got status 429, on which a
browser gives up for good. The manual promises an event named `problem`.

**Cause.** The server charges a request's head before its route runs, so the route's own form of a refusal was never used.

**Fix.** A streaming action says how a refusal is to look, and the server uses that. It also carries the header that lets the page's origin read it.

**Test.** `WatchRoutesTest.aStreamThatFindsTheNodesMemoryFullIsToldSoAsAnEvent`.
