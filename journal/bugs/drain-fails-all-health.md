# A drain made every node fail `/health`

**Found by** an independent tester, who saw 503 from all four nodes at once.

**Cause.** A move ends a shard's group on its three members, and begins the next on the newcomer too. Each counted that moment as a replica that had not caught up. A split did the same.

**Fix.** A ready node excuses a replica for 3 s while its shard moves or splits. A node that was not ready gets no excuse, and `/health/steady` and `/health/safe-to-stop` allow none.

**Cost.** A replica that really fails during a move is reported up to 3 s later, and any other one tick later.

**Tests.** `HealthTest.aDrainFailsNobodysHealth` and `aSplitFailsNobodysHealth`, and `RegroupingTest`.
