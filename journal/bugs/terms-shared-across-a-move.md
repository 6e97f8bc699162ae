# Two groups of one shard could share a term

**Found by** reasoning, as the two gaps at the end of [Moving a replica](../moving-replicas.md). Either could let an empty entry of the old group stand for, or outrank, a write of the new one. The model now asserts that the groups never share a term, and broke that in both ways. We did not take either as far as a lost write.

**No founder.** Only founders jumped to the last batch's term. If every holder had restarted, the new group went on from the old one's terms. With one restart the model finds nothing, since a founder's term spreads through the guard; it needs two (`LOW_NEWCOMERS`). Now any member that has the last batch starts at its term, and every candidate has it. The batch may not be known to have committed, so the unapplied end of the log is searched too.

**A lost map.** A member of the new group that lost its map started in the old one, and gave its term to a restarting peer (`FORGOTTEN_MOVE`). It fell silent only once it had applied the last batch. There were three more ways than the one we knew: the answers that it owed were sent after the replay, the last batch may be unapplied, and a later reordering overwrites the row that holds the term. It now gives no early answer if its term is far beyond its store's, and stays silent in all three cases.

**Cost.** If two nodes restart together just after a move, one may wait for the other's replay. The model takes a minute longer.

**Tests.** `MovingTest.aGroupWithNoFounderStillStartsAboveTheOldOnesTerms` and `aFounderThatLosesItsMapKeepsTheNewTermsFromTheOldGroup`.
