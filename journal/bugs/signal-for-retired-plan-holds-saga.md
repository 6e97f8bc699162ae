# Retiring a plan under load left sagas running for ever

**Found by** an independent tester who had been asked to break [the fix for signals in a roll](signal-of-another-type-taken-in-roll.md), which caused it. 41 of 685 sagas neither took their signal nor timed out.

**Cause.** A handler may name any version of a plan in a signal. Old nodes went on naming the version that the next build lacked, since the sender looked for a shared version only among earlier ones. New nodes
could not check such a signal, kept it, and stopped the saga's time-outs for a build that would never come. We had seen that a version might never return, and had wrongly taken it for rare.

**Fix.** The sender names any version that every node and the next build have, if it takes the same type. And time-outs wait only while the saga's own plan is missing. A signal that no build can judge is
listed until its saga ends, and its callback is then told that it was refused.

**What remains.** A signal that was sent before the upgrade was announced, and arrives after a node has restarted, can still wait until its saga times out. While nodes of 0.2.0 take part, it is listed as refused.

**Tests.** `SagasAcrossBuildsTest.aSignalThatNamesAPlanWhichIsBeingRetiredIsTaken` and `aSignalThatNoBuildCanJudgeDoesNotKeepItsSagaFromTimingOut`.
