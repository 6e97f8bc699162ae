# A limit in flight switched pacing off

**Found** by an independent tester. A bank that declared only `withLimits(0, 24)` was down for 15 s, and then got 1,553 calls in a second, 15 times its usual rate. With no limit it got 1.3 times.

**Cause.** `Throttle` gave an idle pacer to any service that had permits. A limit in flight bounds no rate when answers take milliseconds.

**Fix.** A limit in flight adds to the pace and the windows. Only a declared *rate* takes the pace's place, since it is itself the ceiling. The tester's script now sees 129 calls, 1.3 times.

**Cost.** Such a service's backlog drains at the pace, where it went at once. Its shards save their normal rate, as other services' do, in the row that they already had.

**Tests.** `AddedLimitsTest` has the service's outage, a host's death, and a load that grows fivefold and is not held.

## Tried, and not kept

**Pacing under a declared rate as well.** A service that declares 5,000 a second and usually gets 200 was then held to 1.5 times 200. But `newSagasPassALongBacklogWhichDrainsAtTheConfiguredLimit` got 463 calls a second of the 1,000 that it had declared.
The manual promises a backlog 70% of a declared rate, and that is the only way to tell Skald that a service can take more than usual. So a declared rate still means what it says.

**A second address** makes an action's window give way to one for each address. We expected the same surge there, and found none: retries and calls that are put off are held back, and so wait for the pace. `soIsOneWithASecondAddress` keeps that true.
