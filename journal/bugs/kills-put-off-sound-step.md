# Two kills put a sound step off, and its sagas are undone

An independent tester found it, on real nodes.

**Harm.** Once the shard serves again, a sound step waits 30 to 45 s, for every saga that sends that object the same message.
The default deadline is 30 s, so orders that were placed after the faults are undone too.

**Promise.** Work is put off if it "has twice ended a process" (`docs/objects.md`). This step ended none, and had committed ten
times between the kills. `docs/promises.md` does allow a failure to cost a deadline.

**Trigger.** A leader is killed in the middle of a step. Its successor is killed in an equal one, before the first is back.
Both are started again together. The check aims its kills, at a step that takes 200 ms.

**Seen.** `kills-put-off-sound-step` failed in two runs of two, with all four orders undone. It passed with the kills between
steps. At 929b5a6eb, before replicas shared their deaths, it passed in two runs of two, within a second.

**Cause** (read; the log confirms the wait). A commit clears a death only if its leader has heard of that death. The first node
is down and can't report, so the ten commits clear nothing, and `Suspects.addUp` later makes two. A step's fingerprint
has no saga in it, so new orders wait as well, and their deadlines run meanwhile.

**Siblings.** [One cut step is enough](one-cut-step-undoes-later-sagas.md) if the next leader dies too. By reading, clients' equal calls wait in the same way.

**Fix.** While the last leader is silent, work that its successor has committed runs unnoted there (`SoundWork`). So the two kills count as one death, as they would have if the first had been cleared.
That needs nothing stored, and no new frame.

**Cost.** A message that commits once, and ends the process at its next run, goes uncounted in that time. So it may stop one more node.

**What is left** (read). Two kills with no commit of that work between them still put it off, since they look just like fatal work.

**Tests.** `FatalWorkTest.norIsThatDeathAddedToTheNextLeaders`, and the check of this name, whose orders now complete in 1 s.
