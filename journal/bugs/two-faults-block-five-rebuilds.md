# A full disk beside a death blocked both rebuilds

**Found by** an independent tester, with five copies on seven nodes. One member's disk filled, and another died.

**How it showed.** After four times `rebuildAfter`, neither replica had moved, and `skald nodes` blamed the sound receiver.

**Cause.** A move needs every member of the next group in step, so all missing members must leave at once. The full node still reported to the directory, and a leader named only its one quietest follower. If that was the dead node, the full one passed for sound.

**Fix.** A follower is *idle* while it is silent, or is behind and gets no closer. Time in which the leader's own store can give no snapshot does not count. A leader names as many of its idlest followers as the group can do without, and the planner treats each like a dead one after `rebuildAfter`.
If there is a spare node for only one of them, the other is dropped. A move that an idle member holds up no longer counts against its newcomer, and a drain says which member that is.

**Cost.** A few bytes in a heartbeat for each group of five, from format 7 on. Until then a leader names one follower, as before.

**Test.** `TwoDeathsTest.aFullDiskBesideADeathIsReplacedOrDroppedWithIt`, with one spare node and with two.
