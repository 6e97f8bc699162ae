# A shard that had just been found behind refused the modest with the greedy

**Found by** `AdmissionTest.aCustomerWhoFloodsOneShardThroughOthersGetsFewWhoNeedItRefused`, which began to fail after an unrelated change. Up to 17% of other customers' starts were refused, where it allows 2%.
It had passed by luck: 0.6.0 failed on one of ten other seeds, and the changed code on three of six.

**Cause.** Shares are counted only once something is behind, so that they cost a checkout nothing otherwise. A shard's first hold lasts up to a second, and nobody had a place to give up during it.
Each new leader began so again, and the test failed whenever a hand-over fell in its period. Our first guess was that long holds outlasted the shares' memory. A trace showed new leaders instead.

**Fix.** For the first second, the starts that are refused stand in for the uncounted ones that filled the queue. After that they don't count, or clients' repeats would make room for others during a long outage.

**Cost.** None until something is behind.

**Test.** The same one, which now also measures that first second. Both cases passed on ten seeds.
