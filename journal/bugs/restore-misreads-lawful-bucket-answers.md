# `restore` misread two answers that HTTP allows

**Found by** an independent tester, with a gateway before the store. An object without `Content-Length` gave a `NullPointerException`. If `Range` was ignored after a break, a sound file was called damaged.

**Cause.** `S3Store` took both for granted.

**Fix.** A missing length comes from the listing. A resumed answer is read from where its status and `Content-Range` say that it begins, and must have the first one's `ETag`.
The client is also told not to use dual-stack or FIPS endpoints, since AWS's variables for those made it refuse any endpoint.

**Cost.** One more request for each object that has no length.

**Not explained.** The check once ended in an error, "Premature EOF", while many ran at once. It passed 26 more runs, three or four at a time, most beside a simulation.
SeaweedFS names its sockets in `/tmp` by port alone, so two stores in different network namespaces can share them. That may be the cause, but was not shown.

**Test.** `GatewayTest`.
