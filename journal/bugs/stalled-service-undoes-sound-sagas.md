# One service's stall undoes sagas at the next, which is sound

**Found by** an independent tester (a model), on one real node. [The ceiling for late calls](../one-ceiling.md) made it: 0.6.0 passes.

**Harm.** Sales are undone though both services answered well within the limits that the plan gives them. The bank never hears of them, and the reason blames its step.
The manual says that such calls are paced. It also says that a saga which a backlog would make late gets 429, and the design's costs name no undone sagas.

**Trigger.** A step has `within(3 s)`, and the call before it, at another service, stalls for 8 s. The sagas' deadline is the default of 30 s.

**Seen.** In `checks/finds/stalled-service-undoes-sound-sagas`, at 60 sales a second, 390 of 1,612 and 374 of 1,597 sales were undone, in 2 runs of 2. Another 69 and 84 starts got 429.
With no stall none was undone, and on 0.6.0 with the stall none was undone or refused (one run each).

**Cause** (read). `Launcher.launch` starts the step's time limit, and `Throttle.add` then holds the late call back. The 480 calls that were kept drain at the ceiling less the new calls, which takes longer than the limit.
Nothing lets a held call pass whose limit is near, and the limit does not stop while Skald itself holds the call. Admission can't help, since these sagas began before the backlog showed.

**Siblings.** Two variants ran once each, and 0.6.0 undid and refused nothing in either.

- With no `within` and a deadline of 10 s, 177 of 1,526 sales were undone.
- With `within(1 s)` and a stall of only 2 s, 52 of 1,285 were undone.

By reading, a read with `orDefault` would likewise take its default from a sound service.

**Fix.** A late call is held only if its step has no limit of its own, and its plan has at least the default deadline. Others go at once, as in 0.6.0, so the next service can get their surge.

**What failed.** We first held a call if its limit was over three times its lateness, since a bunch should drain at half its rate. After a stall of 0.9 s, 11 sales still ran out of 3 s, and 82 after one of 2 s: new calls leave far less than that.
Stopping a step's clock while Skald holds its call would serve both, but changes what `within` promises.

**Tests.** `LateCallsTest.noCallIsHeldPastItsStepsOwnLimit`, and the check.
