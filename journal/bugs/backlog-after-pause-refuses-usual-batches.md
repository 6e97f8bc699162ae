# After a pause, regular batches were paced below their usual rate

**Found** by an independent tester, as a regression from [pacing by missing calls](missing-calls.md), before any release. With 40 purchases a second and 400 more every 10 s, a pause of 3 s got a quarter of them refused for 30 s.

**Cause.** Batches counted towards the normal rate only if each of the last three spans of 6 s held one. So the pace was about 55 a second, under a demand of 80.

**Fix.** Spans of every length from 6 to 12 s are tried, and the highest result counts. A single burst still can't raise three spans.

**Cost.** After demand has fallen, the pace can follow the earlier rate for 12 s rather than 6.

**Test.** `SoundLoadTest.batchesTenSecondsApartAreServedThroughAPause`.

**Still open.** Batches that are further apart don't count, and `batchesTwentySecondsApartAreServedThroughAPause` is expected to fail. A shard remembers a minute, and longer spans would keep a rate that has fallen for longer still.
