# An answer that ends the process stops one leader after another

**Found by** an independent tester (a model), who tried the fix of [kills-put-off-sound-step](kills-put-off-sound-step.md).

**Harm.** One call's `HttpAction.read` ended the process. Three nodes that were restarted at once then died eight times in 12 to 15 s, at which point the check stopped.

**Promise.** `docs/objects.md` says that work which has twice ended a process is put off. `docs/known-issues.md` says that such code stops two of a shard's nodes, and one at each later try.

**Trigger.** A crash while reading a service's answer, as in a native decoder. The service has a key lifetime, so the call is repeated.

**Seen** in 4 runs of 4 at 1bb708a0c: three had eight deaths, and one had three. The same crash in the action's `request` was put off after two deaths.
At 1ae4d0c35, just before `SoundWork`, it was put off after two deaths in 2 runs of 2. The one that was watched for longer lost two nodes again at the next try. 929b5a6eb had eight deaths in its one run.

**Cause** (read). `InFlightCall.prepare` and `hear` run with the same owner and input, so they have one fingerprint. Each leader commits the preparation before the answer can come.
That commit clears the deaths in `read`. With `SoundWork` it also clears those that are reported later, and lets a successor run `read` unnoted.

**Siblings** (read). A saga's fallback, its next stage and its result share `Planner.stageOf`. But the fallback commits only once, so that should cost one more death at most.

**Fix.** The code that concludes an attempt has an input of its own, so only a committed reading of the answer clears its deaths. `prepare` checks that fingerprint's wait too, so the call is put off before it is sent again, and uses up no attempt. An action's continuations already had their own fingerprint. The sagas' sibling is unchanged, and was not run.

**Cost.** One more checksum and fingerprint for each attempt, which was not timed. If deaths are reported between an attempt's start and its answer, that attempt fails and the call stays in doubt until it is repeated.

**Test.** `FatalWorkTest.soIsOneThatEndsItsProcessAsItReadsItsAnswer`. The script now passes, with two deaths.
