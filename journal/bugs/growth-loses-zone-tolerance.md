# A shard on its way to five copies stopped with one zone

**Found by** an independent tester, who killed a zone of six nodes in three zones during `skald replicas 5`.

**How it showed.** The shard had four copies, two of them in that zone, and refused writes until the zone came back. With three copies it had borne the same loss.

**Cause.** A move admitted one newcomer, so a shard grew 3, 4, 5. Four copies in three zones always have two in one, and need three. No placement can help.

**Fix.** Three become five in one move. The leader feeds two learners, and the planner does not begin unless both have a node.
One rule had silently relied on a single newcomer. A newcomer counts as a holder of the last batch only by saving its map and announcing the group. Two newcomers and one old member are a quorum of five, but the one that announces can't know that the other has saved anything.
So an announcement counts at most one newcomer. The Spin model already counted so. An older release does not, and so a leader takes only one newcomer until the cluster writes format 7.

**Cost.** The leader sends two copies at once, under the same pace.

**Tests.** `ZonesTest.aZoneMayBeLostAsSoonAsAShardHasMoreThanThreeCopies`, `ZoneSafetyTest`, and the Spin searches `3-to-5` (1,958,541 states), `3-to-5-elect` (260,175), `heal-3-to-5` (32,746) and `heal-3-to-5-elect` (326,430). A search with both an election and a restart was stopped unfinished after 17 minutes. The seeded simulation's resizes now take this path.

**Wrong guess.** `heal-3-to-5` failed at first. It had killed two of the three old members, which no group of three bears. The search now picks only deaths that the old group can bear, such as one member and one newcomer.

**Left as it is.** A rebuild after two deaths still passes through four. That is never worse than the three live members of five that it starts from.
