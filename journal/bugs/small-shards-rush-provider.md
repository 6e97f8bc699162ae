# Quiet shards rushed the provider after an outage

**Found by** an independent tester. With 48 checkouts a second on 24 shards, a standstill of 6 s was followed by 308 calls in a second.

**Cause.** A shard with under 3 calls a second paced nothing, since eight seconds were too few to measure its rate. So a cluster lost its pacing by splitting.
The service's own outage did the same to retries: 297 calls in a second, in simulation.

**Fix.** The normal rate rests on 24 calls, however long they took, and is saved with its fraction. The row already said "so many calls for so many hashes", so no encoding changed.
A quiet shard has whole calls to spend, so it takes its turns, and ends its recovery, at a moment that its place among the hashes gives it.

**What failed on the way.**

| first try | result | mend |
| --- | --- | --- |
| The same ceiling as a busy shard's | 109 to 131 calls, against 96. | Four fifths of the room, a wider margin on the least rate, and a new call's token is owed. We changed these together. |
| That wider margin | A service of 10 calls a second was paced on some shards, and a later load of 300 starved there. | A burst ends even an outage's recovery, if the rate was under the least. |
| Spreading the ends of recoveries over two turns | 142 calls against 120, as they ended. | Over 10 s, and only while calls wait. |

**Cost.** After a fault, a quiet shard's calls wait seconds for their turns. Its new leader counts its calls' rows again. Each shard keeps 2.4 KB for each service.

**Still open.** No ceiling is under a call in 5 s, or sagas would miss their deadlines by chance, so 1,800 shards may send 360 a second. A fault that the shard can't see, such as clients
that were cut off, looks just like a lull and a burst, which is promised to go unpaced.

**Tests.** `QuietShardsTest` had peaks of 280 to 347 without the fix. `ManyPacersTest` has up to 1,800 shards' pacers, since 96 simulated shards took a minute.
