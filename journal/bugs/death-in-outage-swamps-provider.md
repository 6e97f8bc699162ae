# A node's death late in a provider's outage swamps it as it heals

**Found by** an independent tester (a model), on real nodes.

**Harm.** A provider that has just healed gets three to five times its usual rate, for 3 to 5 s.

**Promise.** A host's death swamps no provider. [Actions](../../docs/actions.md#what-a-service-sees-on-a-bad-day) allows twice the usual rate after an outage.

**Trigger.** The provider fails every call for 25 s, so new sagas are refused and their clients repeat them. One node of three is killed 2 s before it heals.

**Seen.** At 150 checkouts a second, the busiest second had 630 and 427 calls, in 2 runs of 2. Without the death it had 209 (one run). With 500 in place of 503, one run had only 203.
The independent driver, whose provider answers 500, saw 3.1 and 5.5 times the usual rate, and 4.6 on 84efea080. So the bug is not new. Its audits held. All runs were on crowded cores.

**Cause,** confirmed in the simulation. A leader remembers whom it has refused, and counts each client once. Its successor does not, so ten seconds of repeating clients all looked new within one.
That passed for a burst, which ends a recovery and raises `burstRate`, and that rate is kept while a backlog lasts.

An inherited recovery should have explained those clients, but there was none. A service that fails quickly fills the windows of its retries, and not that of its new calls. So its refusals counted as demand, and no fault was seen.
We infer that the bug came and went because a shard that had written nothing for 3 s passed for one after an outage, whose recovery no burst can end.

**Fix.** A leader saves a recovery for as long as it remembers a refusal. While a node works off an inherited recovery, for at most 10 s, no number of calls shows a burst. The row's encoding is unchanged.

| calls in the busiest second, where 150 is usual | before | after |
| --- | --- | --- |
| Simulation, 9 shards, an outage of 50 s | 814 | at most 300 |
| Simulation, 3 shards, a death as it heals | 356 | at most 300 |
| The check | 630, 427 | 202, 200 |

**Cost.** A real burst that comes within 10 s of such a change of leader is paced until then. A shard that refuses sagas saves its pace once a second.

**What we did not build.**

- Not counting refusals as demand would refuse a real burst for as long as any backlog lasts.
- Saving the refusals as an outage would double the ceiling after a death with a backlog, where 1.5 is promised.
- Crediting the successor with 10 s of calls, as an inherited recovery already does, is too little for clients that repeat for longer.

**Test.** `BrownOutTest.aDeathLateInAnOutageCausesNoSurge`, and `checks/finds/death-in-outage-swamps-provider`. Our first test let the survivors find the death by silence, and showed only 310 to 337.
