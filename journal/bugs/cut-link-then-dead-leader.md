# A cut link and then the leader's death stopped a shard

**Found by** reasoning: the manual listed four cases in which two sound nodes wait for the third.

**Cause of the fourth.** The leader left out any follower that it could not hear, and a member that is out can't help to elect.

**Fix.** From format 3, the leader asks the other follower to try the silent one. If that answers, it is not left out, or is taken back. Leaving out was always optional, and the model lets a leader do it or not at any moment, so the argument is unchanged. Hearing its pre-votes would have needed no new message, but a node that can send and not receive would then never be left out.

**The other three stay.** When a second node restarts before the first is out, or all stop and one does not return, a restarted disk may be old and the absent node may hold the only other copy (`ONE_REPORT` in the model).
When one is out and a second fails, the survivor does hold every commit. But the absent node still holds proof that the first is out. If the survivor went on with the first, and then restarted from an old disk, it would accept that proof and lose what they had committed (`EXCLUDED_VOTES`, `EXCLUDED_ACKS`). It can't refuse the proof without giving up restarts beside a dead node.

**Cost.** Two small frames a tick for each shard with a silent member. If the leader restarts during a long cut, the shard waits until the far follower has caught up from the near one, and the restarted node is unhealthy until the link is mended.

**Tests.** Three in `ExclusionTest`, from `aMemberThatOnlyTheLeaderCannotReachStillStandsInForIt`.
