# One object's batches get other tokens' calls to idle objects refused

**Found by** an independent tester, on real nodes.

**Harm.** A broken promise. While one client imports into one object, another token's calls to the rest of the shard wait for a second and get 429.

**Promise.** `docs/overload.md`: "If one object takes most of the time, only calls to it" are refused, and "a sender that floods gets only what the others leave".

**Trigger.** Plain use of the Java client, as in the manual's section on order: 4,000 events for one object, with no wait for answers. The handler takes 4 ms, which is too quick to be moved off the loop.

**Seen.** Another named token called idle objects 20 times a second. Of those calls, 92 of 421 and 134 of 458 got 429, in two runs. With only 20 events open at a time, the import took as long, and none of 441 calls was refused or took over 0.1 s (one run).
With events of 5 ms and three shards, a second Java client's calls to idle objects took up to 6.6 s, with its retries (one run).

**Cause** (confirmed in the simulation). The client packs up to 1,000 calls into a batch. `RequestQueue.drain` runs the first group to its end before any other, which here takes 4 s, and a group that has begun can't lose its place. `tick` meanwhile refuses whatever has waited behind it, whoever sent that. `Admission` does give a heavy object a queue of its own, but only for groups that arrive afterwards, so the refusals add up to 5 to 7 s of the 21 to 23 s.

**Siblings,** read. The Kafka sink sends batches of 1,000 on four lanes whenever it is behind, and so do `callAll` and `call_all`. Reads and sagas' starts wait in the same way.

**Fix.** Once one group has held the queue of calls for its target delay of 50 ms, its token's batches and heavy objects' calls move to the other queue, in order, and the batch that has begun goes on there. That token's batches keep going there until it has caught up. The scheduler shares the loop between the two.

| option | verdict |
| --- | --- |
| Let small groups pass a long one within the queue | The long one still counts as the queue's delay, so newcomers are refused at the door. |
| Send every batch to the other queue | A client's short batch would overtake its long one at any load, and be refused for being out of order. |
| Move every token's batches | It was our first fix. Another token's quick batches then waited behind the long one. |
| Also look for heavy objects in the other queue | It hid a loop's congestion when each shard had one busy object, so nobody relieved it. `SlowHostTest` showed that. |
| Give each group a slice in turn | Every waiting batch would begin, and one that has begun can't be refused. |

**What is left.** Two tokens with long batches share one queue, in order of arrival. A long batch of starts still holds the queue of starts.

**Tests.** In `CostlyWorkTest`, 32% of the other calls were refused beside batches to one object, and 66% beside batches to 500. Now none is. The check is `checks/finds/long-batch-shuts-out-others`.
