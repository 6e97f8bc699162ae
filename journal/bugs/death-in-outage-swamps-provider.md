# A node's death late in a provider's outage swamps it as it heals

**Found by** an independent tester (a model), on real nodes.

**Harm.** A provider that has just healed gets three to five times its usual rate, for 3 to 5 s.

**Promise.** A host's death swamps no provider. [Actions](../../docs/actions.md#what-a-service-sees-on-a-bad-day) allows twice the usual rate after an outage.

**Trigger.** The provider fails every call for 25 s, so new sagas are refused and their clients repeat them. One node of three is killed 2 s before it heals.

**Seen.** At 150 checkouts a second, the busiest second had 630 and 427 calls, in 2 runs of 2. Without the death it had 209 (one run). With 500 in place of 503, one run had only 203.
The independent driver, whose provider answers 500, saw 3.1 and 5.5 times the usual rate, and 4.6 on 84efea080. So the bug is not new. Its audits held. All runs were on crowded cores.

**Cause.** Not found. The rate was level for seconds, so a ceiling seems to hold, but too high a one. We suspect that returning clients are taken for a burst after the takeover, and raise `burstRate` in `ServicePace`.

**Test.** `checks/finds/death-in-outage-swamps-provider`.

**Open.**
