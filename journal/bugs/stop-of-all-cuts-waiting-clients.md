# Stopping all nodes together closed waiting clients' connections with no answer

**Found by** an independent tester, with `checks/finds/stop-of-all-cuts-waiting-clients`.

**Cause.** A stopping node asks each shard's leader to end its clients' waits. When all nodes stop, a shard may have no leader left to answer.
The gateway looks for one for 4 s, but the drain lasts 2 s, and the node then closed whatever was open.

**Fix.** When the drain ends, the HTTP server answers each open request with 503, which means that its outcome is unknown, and drops any later answer
from the core. The check then got 149 answers of 202, 31 of 503 and no closed connection.

**Not chosen.** A longer drain only moves the limit. Failing the gateway's requests would miss those that are not in it, such as one whose body is
still arriving. The saga stream is left as it was: it is told `stopping`, and its protocol gives a broken stream the meaning of a 503.

**Cost.** A stop whose drain runs out takes up to 0.5 s more.

**Test.** `WaitingClientsTest.aRequestThatOutlastsTheStopGets503`, which fails without the fix, and one each in `ConnectionsTest` and `Http2Test`.
