# A node closed idle connections before its load balancer did

**Found by** an independent tester, with nginx 10 ms from the node. It kept connections for 600 s, as Google Cloud's balancer does, and a few calls got 502.

**Cause.** The node closed a connection after 300 idle seconds, with no setting. A request that crosses the close fails, and a proxy won't repeat a POST. Only the side that sends
requests can close an HTTP/1.1 connection safely, so the node must be the more patient.

**Fix.** `http.idleTimeout`, 65 minutes by default. A little over ten minutes would do for that balancer, but Envoy's default is an hour. Idle connections cost little, since they are the first to go at `http.maxConnections`.

In the same run, none of 800 calls now gets 502.

**Tests.** `NodeConfigTest.idleConnectionsOutlastThoseOfLoadBalancersUnlessSetOtherwise` and `WaitingClientsTest.anIdleConnectionIsClosedAfterTheConfiguredTime`.
