# A service under the least rate is paced, and sound sagas are undone

Found by an independent tester. It is a regression: 0.4.0 passes.

**Harm.** After a provider's outage of 19 s, 14 and 23 accepted checkouts were undone in two runs, and 255 and 229 got 429. On 0.4.0, 2 were undone and 6 refused.
The healthy provider got about 30 calls a second, where 0.4.0 sent about 60. After an outage of 15 s none was undone, but 176 were refused, and none on 0.4.0.

**Promise.** `docs/actions.md`: "A service that normally gets under 30 calls a second is not paced", though "some" shards may pace it; and "Sagas are refused before they would
miss their deadlines". Here a service of 20 calls a second is held to 1.5 times that as a whole.

**Trigger.** 24 shards, 20 calls a second, no declared limit, and a provider that answers 503 for a while.

**Cause,** from reading the code. `NormalRate.reaches` takes half of the least rate for a quiet shard, so the real threshold is 15 calls a second. `Pacer.pace` then tells admission to expect
at least 3 calls a second, while the shard's ceiling is about 1.
