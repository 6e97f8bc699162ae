# Clients that only waited took every connection

**Found** by an independent tester. A provider stopped answering, and HTTP/1.1 clients with `Prefer: wait` filled `http.maxConnections`. The idle node then answered no probe, no `/metrics` and no cancel.

**Cause.** At the limit only an idle connection can be closed for a new one. Watchers had a cap, and waits for sagas had none.

**Fix.** Once nine tenths of a loop's connections are busy, a request that makes another busy is *hurried* from its start, as all are when a node stops. It is served, but its wait ends at the next sweep, and its connection is then closed.
So the last tenth keeps turning over. Further requests on a multiplexed connection take no more connections, and wait as usual.

**Cost.** A counter for each request. In the last tenth, a client gets 202 for a saga that is not quick, and must connect again.

**Test.** `PassiveClientsTest.waitsLeaveSomeConnectionsToProbes`.

## Not built

- **Hurrying the oldest wait when a connection comes.** Each newcomer would wait for a sweep, and a probe would queue behind all the new waiters.
- **Taking the wait as 0.** Clients that ask again at once would spin. The sweep slows them a little, and a quick saga still gets its 200.
