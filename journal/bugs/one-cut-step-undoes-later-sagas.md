# After one kill in a sound step, the next leader's death undoes new sagas

An independent tester found it, on real nodes.

**Harm.** A shard that has its majority puts a sound step off for 30 s, for every saga that sends that object the same message.
That is the default deadline, so orders that were placed after the failover are undone.

**Promise.** Work is put off if it "has twice ended a process" (`docs/objects.md`). One kill had landed in this step, which had since committed.
[The design](../fatal-work-and-the-next-leader.md) accepts the wait "for the few turns that a kill cut short", but these are new turns.
`docs/promises.md` does allow a failure to cost a deadline.

**Trigger.** A leader is killed in the middle of a step, which its successor completes. It restarts and catches up. Within a minute,
and before an equal step has run again, the successor dies while idle and stays down. The check aims the first kill, at a step that takes 200 ms.

**Seen.** `one-cut-step-undoes-later-sagas` failed in two runs of two, with all three orders undone. It passed with the first kill between
steps. At 929b5a6eb, before replicas shared their deaths, it passed in two runs of two, within a second.

**Cause** (read; the log confirms the wait). The step commits before the dead node can report it, so nothing clears that death.
It is news for a minute, and `UserCode.checkWait` then waits for the silent former leader. A step's fingerprint has no saga in it,
and the sagas' deadlines run meanwhile.

**Siblings.** [Two kills in equal steps](kills-put-off-sound-step.md). By reading, a leader that is paused or cut off would do as the second fault.

**Fix.** While the last leader is silent, its successor remembers the first 4,096 pieces of work that it commits (`SoundWork`). A death that is reported in one of those is cleared at once.

**Cost.** A look-up for each turn while the last leader is silent, and otherwise a test of a flag. Neither was timed.

**Rejected,** on paper. Stopping a saga's clocks while its step is put off would leave the wait, and a saga with a fatal step would never time out.

**What is left** (read). The memory ends with the successor's term. If it dies before the first node is back, and stays down, that work can still wait 30 s.

**Tests.** `FatalWorkTest.aCommitClearsADeathThatIsReportedLater`, and the check of this name, whose orders now complete in 1 s.
