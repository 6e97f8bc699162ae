# A suspension of under a second still fails seeds

**Found by** CI's share of seeds at 38406feb7, where 2 of 1,000 failed. Earlier shares had passed. The simulation has drawn suspensions only since b9b85bfec, and 134 struck in these seeds.

**Seen.** Both replay.

| seed | fault | what broke |
| --- | --- | --- |
| 943747051943 | A machine's clock is 809 ms behind as it wakes. It takes a start, and answers 503 as it steps down. | The saga's wait of 1 s was over within 730 ms of that start. |
| 943747051009 | A machine's clock is 826 ms behind as it wakes, and its process restarts 20 ms later. | A backup, with no archive, has some of a client's writes without earlier ones. |

**Cause.** Not traced. Both look like the gap that [the rules for short suspensions](../what-a-shards-time-guarantees.md#short-suspensions) leave: a batch that only the suspended leader held commits later, with its old date.  But that gap was thought to need the leader's death, and to spare backups.

**Open.** `OpenSeedsTest` expects both failures. The seeds still draw this fault, so a commit's share of them can fail until it is mended.
