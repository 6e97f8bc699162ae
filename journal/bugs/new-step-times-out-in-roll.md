# A saga whose step is new runs out of time in the roll

**Found by** an independent tester (a model).

**How it showed.** A build's step sent a new message. 27 of 408 checkouts met an old node, waited, and were undone at their deadline of 5 s.

**Cause.** Four places asked whether a deploy was under way, and three of them only by whether some node was `outdated`. That is judged by schemas, so a build that lacks a handler never counted.

**Fix.** They all ask `Agreement.isDeploying`. The directory says so while a build is announced or nodes run different ones, by a part that no build has among those that are everywhere. That needs no new encoding, and 0.6.0 passes over it.

**Rejected.** Counting such nodes as `outdated` would also keep shards from them. Setting `staying` would hold back trees of sagas.

**Cost.** While a node that is down still counts with another build, a saga that needs another build does not time out. It is listed.

**Test.** `RolledOutFieldTest.orWhenTheBuildSendsANewStepInstead`.
