# The test of a cold node's relief depended on who won an election

**Found** when `LeadingUnderLoadTest.aColdNodeRelievesOnlyALeaderThatCarriesASecondNodesWork` began to fail. Bisection named a commit that only wrote one row earlier.

**Cause.** After the second death, the cold node could win the dead node's three shards itself. Each survivor then leads three, nothing needs relief, and the test waited for the cold node to lead exactly two.
0.6.0 did the same on the one other seed that we traced.

**Fix.** The test now keeps the last 50 ms of entries from the cold node, so that it can't win. It also requires that the other node leads all six first. It passed on five seeds.
