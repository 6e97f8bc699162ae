# A restore used up the machine's ports

**Found by** an independent tester. With 43,200 objects on a quick store, `restore` failed with all 28,232 ports in `TIME_WAIT`. Pruning on a live node came close.

**Cause.** It made 32 requests at a time, and the JDK's client keeps five idle connections. It also closes one whose answer is left unread, as that of any large object was once its head had been read.

**Fix.** The client keeps 64, unless `http.maxConnections` is set. A head is read by a range of 8 KiB, to its end. The JDK reads that property once, so an application that has used `HttpURLConnection` before its first backup keeps the five. Another client would have added a large dependency.

A restore also gave up after three tries at any one object, so a store that throttled a tenth of requests always ended it. Each request now has ten tries, at most a second apart.

**Tests.** `GatewayTest`, and `checks/finds/archive-restore-exhausts-ports`, which alone counts ports.
