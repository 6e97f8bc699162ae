# A replica that was paused before a leap of the clocks forgets keys early

**Found by** an independent tester, trying the fix for [a restart that forgot a leap](restart-forgets-clock-leap.md).

**Harm.** A deposit that is repeated within its retention applies twice.

**Promise.** When several clocks are wrong, a key may expire early only "if the clocks leap while their nodes are down" (`docs/promises.md`). Here no node stops, and two of three run and commit throughout.

**Trigger.** One node is paused. Keys are written, and every clock leaps forward. The node resumes, and comes to lead.

**Seen.** With a retention and a pause of 30 s, 15 of 40 deposits applied twice within 10 s, in 2 runs of 2. With a pause of 3 s, none did (one run). It is no regression: 929b5a6eb also gave 15 of 40.

**Cause.** A replica dates a leap by its last note before it, which is as old as the pause. So its `Lead` ends too soon by that much.
The row `Leaps` has the right date. But `SteadyTime.inherit` skipped a leap whose lag the replica already had, and did not move that lead's `until`. It never looked at that row again.

**Siblings** (read). A replica that is cut off takes no notes either. With a shorter absence, keys go early by its length.

**Fix.** `inherit` takes each stored leap unless one of the replica's own leads holds the time back as far and as long. That also covers a replica that missed several leaps, or one between two that it saw.
A date that is up to 2 s early stands, since replicas take their notes at different moments. It costs one pass over the leads for each stored leap, when the row changes.

**Tests.** `SteadyTimeTest`, `ClockStepsTest.orAReplicaWasPausedLongBeforeTheLeap` and `checks/finds/absent-replica-forgets-clock-leap`.
Our first test forced the election by restarting the third node as the leader died. That only met [a known wait](two-sound-replicas-wait.md).
