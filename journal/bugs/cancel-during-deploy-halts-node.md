# A cancel during a deploy halted a node

An independent tester (a model) cancelled 6,000 sagas while the old build led them and could not read their calls, which had never been sent. A node
exited with status 70 and "a running saga has no row", in four runs of four.

**Cause.** `Outcomes` queued the failed call, which offered its saga the chance to drop it. The cancelled saga did so, and ended. `Outcomes` then told
it that the call needed another build, and `SagaEngine` required a running saga. Six other reports required one too, and `CallOwners` guarded most of
them by hand, but only against reads that had been abandoned.

**Fix.** Two rules, either of which would have been enough here:

- Queuing or listing a call is the last thing that `Outcomes` does with it.
- Every report of a call finds its saga through `SagaEngine.callerOf`, and does nothing if nobody waits. That replaces the guards in `CallOwners`.

An effect that is applied after its saga has ended would be a bug of another kind. No path to it is known. It is listed for an operator, since silence
would lose a charge, and a halt would repeat at each leader.

**Cost.** None: a report looks its saga up once, as before.

**Tests.** `CancelDuringDeployTest`. In each seed that deploys, `TollLoad` now also cancels sagas whose only call goes unsent.

**What failed.** The first test retried every 20 ms and cancelled five seconds after the takeover, and missed the bug. A service that keeps failing gets
few attempts, so few calls were marked. The cancels have to arrive as the new leader marks all that are due. The first load had a provider that never
came back. Its seeds never ended, and rightly: an attempt that a lost leader had marked stays in doubt until the provider answers.
