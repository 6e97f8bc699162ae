# A replica that was fetching a snapshot counted as caught up

**Found by** an independent tester. Every node said `safe-to-stop` and `steady` while n3 had 9 of 1,207 entries. Stopping the leader took the shard down for over 30 s.

**Cause.** "Caught up" was the restart guard's flag, which rightly never goes back to false. The leader believed the follower's word and never looked at its `match`.

**Fix.** `Pursuit` gives a log the present commit index as a goal, and times it. A member is level if it holds what was committed a second ago and needs no snapshot. The leader uses that one test for `safe-to-stop`, for leaving the other member out, for hand-overs, moves and splits. A follower applies it to itself for `steady`, and fails `/health` while it needs a snapshot.

**What would not do.** A count of entries: three may be 24 MB, and a distant member of a busy shard always lacks dozens. Failing `/health` for any lag: under overload each node trails in some shard, and a load balancer would drop them all.

**Cost.** `skald restart` waits for a lagging node. The answers can be a second old.

**Tests.** Two in `CatchUpTest`, on followers that await a snapshot or a few large entries, and two in `HealthTest`.
