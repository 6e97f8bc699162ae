# Requests that were held up passed the declared rate, again

**Found by** an independent tester. After a hold-up of 900 ms, 173 requests arrived in a second, for a limit of 100.

**Cause.** [Leasing permits](../leasing-permits.md) dated each attempt by its start, dropped [the earlier fix](held-up-requests-pass-the-rate.md), and made its tests count departures.

**Fix.** A permit counts until a second after its attempt has arrived, which the node's `Arrivals` dates from the answer. Reports are encoded as before.
It differs from the earlier fix in two ways. It takes the action's quickest recent answer off, so a service that always takes 400 ms is covered and keeps its rate. And it waits up to 5 s for an answer, where that is cheap.

**Cost.** A service whose times vary gets less of its rate: by calculation, down to 75%. When a quick action begins to hang, its calls keep their permits for 6 s, once, and the service's other actions wait.
A node's first answers are not backdated, since they may all have been held up. So four calls a second from 24 nodes, of 300 ms each, now wait up to 220 ms under a limit of five.
`LeasesTest.manyNodesShareATinyLimit` had allowed 50 ms, and now asks that of 200 ms calls. For the same reason its backlog gets 44 or 45 calls in 11 s, so it asks for over 40, and not over 45.

**Still open.** A request that is held up looks just like one that the service is working on. Waiting for every answer would close the gap, but gave a service of 3 s [a quarter of its rate](quick-refusal-cuts-declared-rate.md).
So an action that takes seconds is covered for only 150 ms, as is one whose way is blocked most of the time. `requestsThatAreHeldUpForSecondsDoNotBunch` shows that, and failed on 0.3.0 too.

**Tests.** `DeclaredLimitsTest` counts arrivals again, and `PacingTest.theLimitHoldsAtTheServiceThoughCallsAreHeldUpOnTheWay` is back.
