# Optional reads that hang still get sales refused under a limit in flight

**Found by** an independent tester, trying the fix for [abandoned reads' permits](abandoned-read-keeps-permit.md).

**Harm.** About a quarter of sales get 429, and a few are undone, while only a read that they can do without is failing.

**Promise.** `docs/actions.md`: "Reads with a default are no backlog." `docs/libraries.md`: "With `orDefault`, the saga goes on once the read's time has passed."

**Trigger.** The sale of `docs/libraries.md` comes at 150 a second. Its read has 1 s, and hangs. Its step takes 2 ms at the same service, which allows 60 calls at once.

**Seen.** In 2 of 2 runs, 903 and 870 of 3,750 sales were refused, and 13 and 1 undone. With no limit, all completed.
It is no regression. Just before c08f685e9, 984 and 919 were refused. On 0.6.0, 3,076 were refused and 488 undone, in one run.

**Cause,** read. A read that is cut short holds its permit for up to 1.25 s, so these want about 190 permits. Nothing keeps any for the service's steps, which then wait and count as a backlog.
The fix's test offers 20 sales a second, whose reads need only 25 of the 60.

**Fix.** For a second after one of an action's reads is cut short, its reads get only the permits that no other call wants. A new one is held back if there is no permit, or if steps wait. So each permit that comes free goes to the steps and undos first.

**Cost.** A plan that needs the same read shares its place. In the first second, before any read is cut short, steps still wait.

**Still open.** A step that hangs takes all the permits too. In the simulation, 20 such steps a second got 151 sound sales undone and 2,210 refused in 30 s. `SoundLoadTest` expects the failure.
Yielding would not be enough, since it holds each permit for 10 s. The lease would have to keep some for other actions, across shards and nodes, and we have not built that.

**What failed.** We first held a read back only if there was no permit. New reads then took the permits ahead of held-back steps, and one shard still refused 155 sales in the simulation, against 1,040 before.

We did not give reads a fixed part of the limit, which would slow a sound service that only reads. Nor did we close their window, which would bring back [an earlier bug](cut-reads-refuse-patient-sagas.md).

**Test.** `OptionalReadsTest.readsThatHangLeaveTheChargesTheirPermits` has no refusal on 1, 6 or 9 shards. In `checks/finds/hung-reads-take-all-permits`, all 3,750 sales completed (one run).
