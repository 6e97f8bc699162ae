# A leader was safe to stop though its followers could not reach each other

**Found by** an independent tester.

**How it showed.** With the link between two followers cut, `skald guard` let their leader stop, and its shards could not elect another.

**Cause.** `/health/safe-to-stop` went by what leaders knew. Followers send each other nothing, so nobody knew of the cut.

**Fix.** When it is asked, the node pings each of a shard's other two replicas through the other, with no further relay allowed. These are ordinary pings, so older nodes answer them too. Pinging all the time would have added to an idle cluster's traffic.

**Cost.** The answer takes two ticks or so, and up to 1.6 s if a link is cut. The field `safeToStop` of a node's view does not wait for this test.

**Test.** `HealthTest.aLeaderIsNotSafeToStopWhileItsFollowersAreCutFromEachOther`.
