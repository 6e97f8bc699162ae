# A repeated `skald found` wiped a node that had taken writes

**Found by** two independent testers, as a lead: one saw it, and one read it in the code. A node that missed the ticket caught up from its peers, and a repeat then founded it afresh. With two such nodes and a third that lagged, acknowledged writes would be gone.

**Cause.** Founding deleted the log and the stores, and restarted the node. The only protection was a mark that was set once the node was healthy, up to a second late.

**What would not do.** Refusing the ticket on a node that has heard of a term. It may acknowledge between the check and the restart. And with four founders, one founded node touches all the others, so the shard that it does not hold would never be founded.

**Fix.** Founding deletes nothing and restarts nothing. On its own loop, each replica of a founding shard that has no term, entry or store is given the first entry. The ticket stays due until that is synced.

**Cost.** None.

**Tests.** `FoundingFileTest.aLateTicketDeletesNothingThatTheFolderHasTakenFromItsPeers`, and `HealingTest.foundingLateKeepsWhatANodeHasTakenAndFoundsTheRest`.
