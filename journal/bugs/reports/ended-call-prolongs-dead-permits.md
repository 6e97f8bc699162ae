# A call that ended long ago prolongs a dead node's permits

Found by an independent tester. It is a regression: 0.4.0 passes.

**Harm.** One node of three dies, and a healthy service gets no calls. Every saga that needs it is accepted and then undone. The check watches for 50 s. By the code it
lasts 30 minutes, unless the node restarts. If the dead node held only a part of the limit, that part is lost for as long.

**Promise.** `docs/actions.md`: a silent node's permits count until "its attempts' time-out has passed". Its open attempts had the default of 10 s.

**Trigger.** A limit in flight. One of the service's actions has a long time-out of its own, and the node has made one such call since it started. That call was answered at once.

**Cause.** `Lease.mayStayOpen` only ever raises `timeoutMillis`, so it is the longest time-out of the process's life, and not that of its open attempts.
`PermitServer.mayHaveAttemptsOpen` applies it to all of the node's permits, spare ones included.
