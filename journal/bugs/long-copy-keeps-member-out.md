# One member's long copy kept another out

**Found by** an independent tester, with five copies. One node's copy never ended, because its new disk was too small. A second node paused for 3 s, and a third died later.

**How it showed.** The node that had paused stayed left out, though it was level. After the death every write got 503, beside three sound replicas.

**Cause.** A leader took nobody back until every follower that counts had caught up. That rule came from groups of three. There the other follower may have cleared its log on the proof that the third is out, and a return that is logged but can't commit would take that proof away.
In a group of five the return commits without the copying member.

**Fix.** A member is taken back once enough followers for a quorum have caught up. For three, for four, and for five with two out, that is the same condition as before. It costs nothing.

**Why the model had missed it.** Its search for dead ends let every live member finish its copy. It now also tries every set of emptied members that answer but never take an entry (`STUCK`).
With the old rule, `ALL_BLOCK_RETURN`, it finds the wait in 1,708 states. With the new one, `heal-one-restart` and `heal-two-stuck` (194,304 states) pass. The searches for lost commits never relied on the condition, since they take members back at any time.

**Test.** `FiveCopiesTest.aCopyThatNeverEndsDoesNotKeepAnotherOut`.

**Considered.** Dropping the condition for groups above three. With two out and a third copying, the return could then not commit, and would still void the proof.
