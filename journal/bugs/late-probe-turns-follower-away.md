# A late probe turns a follower away from its leader

**Found by** an independent tester, in one of about 14,000 simulated storms. It was not tried on real nodes. It comes from [the fix that keeps a proof through a restart](proof-of-exclusion-forgotten.md).

**Harm.** A follower ignores its sound leader for the rest of the term, so the shard stays on two copies. Nothing is lost.

**Cause** (confirmed by a print). `Raft.onProbe` takes a leader's probe for its resignation if the follower's log proves a member to be out. It assumes that the leader then lacks a quorum, and is replaced.
Here the probe was late, and the proof was two terms old and named the prober itself. That leader had the third member, and so stayed.

**Open.** No fix was tried. Ignoring a proof that names only the prober would mend this seed, but not a stale proof that names the third member. The rule stays, since without it two restarts waited for a dead node.

The same sweep had four storms that recovered 3 to 7 s after their limit of 15 s, with and without the latest changes to elections.

**Test.** `StormTest.aLateProbeShouldNotTurnAFollowerFromItsLeader` is expected to fail.
