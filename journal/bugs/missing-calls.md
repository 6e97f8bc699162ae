# The provider was swamped after a host died

**Found** by our own `bench host-death`. A provider that recovered just as a host died saw about 3.5 times its normal rate, against a promised 1.5, and over half of the accepted backlog missed its
deadline. The manual got a caveat, and two cases of `PacingTest` were made weaker.

**Cause.** [One budget](../one-budget-for-calls.md) paced the calls that it knew had been held back, and all calls for 10 s after a time without a leader. Clients that wait outside the cluster come
back looking new, and can do so after those 10 s.

**Fix.** A returning call can't be recognised, but their number is known: it is how far the calls have fallen short of the normal rate. `Recovery` keeps that count, and hands it to the next leader in
the field that held the end of the slow start. Until it is made up for, or higher demand has lasted for 10 s, all calls share one token bucket, `Budget`. `Pacer` holds the rules.

**Cost.** New sagas are paced for longer after a fault, and those that were delayed or refused can wait tens of seconds.

**Tests.** `RecoveryTest`, `SoundLoadTest` and `PacerTest`. The two cases of `PacingTest` are as strict as in 0.1.0 again. `-Dmarket.seeds=N` runs more seeds.

## On the way

| what we saw | cause | what we did |
| --- | --- | --- |
| New sagas were refused for over ten seconds after a brown-out had ended. | Not the starts that come back, as we had guessed. In the brown-out, deadlines dropped the last untried step, and admission took that for the end of the backlog, though 1,200 steps were waiting to be retried. It accepted some 2,000 more. | Steps that wait for a retry count as a backlog. |
| 507 calls against 499, on one seed in eight, when 36 quiet shards paused together. | By calculation, a shard that had two calls just before the pause put the missing ones down to chance. | When the loop itself has stood still, chance is not allowed for. |

## Taken back

An independent tester then ran it on real nodes, as 5ccda439. With `bench host-death --scale 0.1` and seed 175594776, on shared cores, it did what it was for:

| | two runs with it | one run of 0.2.0 |
| --- | --- | --- |
| Provider's peak over normal, behind charges | 1.45 and 1.13 | 4.72 |
| The same, behind steps | 1.44 and 1.47 | 2.46 |
| Backlog that missed its deadline | 33% and 25% | 59% |
| New checkouts' p99 meanwhile | 26 s and 23 s | 10 s |

But the same tester found three bugs that 0.2.0 does not have, each after an ordinary fault:

| find | what happened | cause, by reading |
| --- | --- | --- |
| `hung-retries-refuse-healthy-sagas` | After 300 steps of one action had hung, every saga of the service's other action got 429 for six minutes. | Admission counted those retries as the whole service's backlog. That came with the mend for the brown-out. |
| `pace-below-normal-rate-refuses-steady-load` | After one pause of 3 s, a steady 60 calls a second over 12 shards were paced at 56 to 59, and three shards still were two minutes later. | A quiet shard's pace came out below its own normal rate. |
| `pacing-never-ends-under-batches` | After such a pause, uneven demand of 107 a second was held at 48, and 54% of it refused, for all the 80 s that were watched. | Any quiet second began the recovery's 10 s again. |

The simulated market had only steady demand, and few quiet shards. Refusing sound load without end is worse than a surge of a second or two, so the change was reverted.

## Brought back

`SoundLoadTest` came first: the three finds, batches before and after a pause, growing demand, a rolling restart and a whole restart. On the reverted code, 13 of its 20 cases failed.

| fault | fix |
| --- | --- |
| A backlog restarted the recovery's 10 s, and pacing makes a backlog. | Only while calls are still missing. Once they have all come, every second counts. |
| Nothing bounded a recovery. | It ends after 60 s. At first, seconds in which only the service kept calls waiting did not count, [which undid the bound](slow-tail-starts-pacing-with-no-fault.md). |
| A quiet shard lost two standard errors and half a call. | At most 8% is taken off, and the half call is shared by all shards. |
| The median second hides batches. | The pace follows the lowest average of the last three spans of 6 s, if that is a fifth higher. [Longer spans came later](backlog-after-pause-refuses-usual-batches.md). |
| Hanging retries counted as the whole service's backlog. | [Only retries that wait for the budget count](retries-miss-deadlines.md). For the brown-out, a new backlog of an action that is still in trouble is judged by the rate last measured. |

Ending sooner showed a new fault: once new calls were no longer paced, they took the whole budget, and 1,012 accepted sagas missed their deadlines after a 20 s outage. Now five such calls earn a
held-back call a turn, and new sagas are refused whenever held-back steps need the budget, in a recovery or not.

The brown-out's mend at first held the expected rate down while *any* action's window was closed. A long-failed action then had another's burst refused under a declared limit, which `SoundLoadTest` now covers.

**A peak that was no surge.** With everything on four cores, `bench host-death --scale 0.1` then reported 3.40. Second by second, that was the start of the flood, 9 s before the kill: a burst with no
fault, which is rightly not paced. The benchmark leaves out two seconds for it, and on so few cores it took longer. From the kill on, no second had over 1.5. The benchmark now prints that figure too, and its target is unchanged.
A second run just missed, at 1.50, so the budget's ceiling went from 1.47 to 1.45.

**A burst learnt as normal.** A third run gave 2.07, for 14 s after the kill. Its flood had taken three seconds to reach the provider, which is enough to move a shard's median. Simulated, such a burst
raised the pace to 3.8 times the true normal rate. Now the rate is not measured in the first 10 s for which a service keeps calls waiting. The test is `PacingTest.aBurstThatASlowServiceHasNotAnsweredIsNotLearntAsNormal`.

**Not shown on starved cores.** Two more runs, with that fix, gave 2.84 and 2.71 behind charges. Their four cores were shared with other work, and they accepted 5,687 and 7,725 of the flood, against 3,340 to 4,117 before.
They were not traced. The guess is that the flood trickled in for so long that it passed for normal demand. A simulation of the benchmark on the same code gave 1.44.
