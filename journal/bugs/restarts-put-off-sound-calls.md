# Clean restarts put off a sound call

**Found** by an independent tester, on a real node. A query that was blocked at three restarts then waited over ten minutes, far past its saga's deadline. No release had this bug.

**Cause.** [An earlier fix](blocking-code-ends-every-node.md) noted blocking code for as long as it blocked, and the next start counted each note as a death.
A turn is brief, so dying twice in the same one is evidence. Being blocked is none: on a busy node, sound calls are blocked at every stop.

**Fix.** That part of the fix is undone, and blocking code is not noted. Continuations run in turns, so they stay one piece of work, in the turns' own slots.

**Rejected.** Clearing the notes at a clean stop would have passed the check, but three kills would still have put off a sound refund. A kill is an ordinary fault, and a native crash in blocking code is rare.

**Cost.** Blocking code that ends the process, other than [by `System.exit`](blocking-code-calls-exit.md), does so at every attempt until its action is paused, as in 0.4.0. `FatalWorkTest` has that as an open bug.

**Test.** `FatalWorkTest.aSoundCallIsNotPutOffForHavingBeenBlockedAtEachKill`.
