# A million waiting steps left a shard without a leader

An independent tester (a model) found it on real processes. After one restart, a shard whose sagas had applied two million steps held 40 elections in
50 s and answered only 503.

**Cause.** A new leader counted every step key before its first heartbeat, so as to skip the store for keys that were surely absent. The count
outlasted the election time-out, and the next leader began it again.

**Fix.** The counts are deleted, since the store's key filters rule out absent rows already. Counting in the background was rejected: a false zero
would run a step twice. Freeing a key that was never recorded is now harmless, so its guard, which worked by hash bucket and stopped the channel, has
gone too. The set of quarantined objects was loaded in the same way; a leader now notes only whether there is any, and then looks each owner up.

**Cost.** One more look-up in a filter for each step, and one for each turn on a shard that has a quarantine.

**Test.** `BoundedWorkTest.aNewLeaderReadsFewOfItsOwnRowsAtOnce`. `StepKeysTest` now requires that a second freeing hides no later fence, and no
longer that it is rejected.

**At full size.** We put two million each of objects, entries, schedules, queued calls, waiting sagas and their steps on one shard, with three
nodes of 2 GiB on four shared cores. Eight clients kept calling. Their longest wait was 0.53 s when the leader was killed, 0.54 s at a split,
0.55 s at a second kill after it, and 0.13 s while all objects and all running sagas were listed. No thread was abandoned. That was one run.
