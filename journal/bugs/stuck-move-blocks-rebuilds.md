# One node that could take no copy stopped every rebuild

**Found by** an independent tester. A new node's peer port was closed. Its two orders stood for ever, and used up the cluster's allowance.

**Cause.** An order had no end but success or a silent node, and the emptiest node is always preferred.

**Fix.** From format 3, leaders report whether anyone who is behind is getting closer. `Setbacks` gives up a move or a split that has had no such report for 15 s. For 30 s that order is not repeated, and its newcomer gets copies only if no other node can. `skald nodes` says so.

A plain deadline would end every copy of a large shard. So entries, chunks and the installation of a snapshot all count as progress. So does waiting while the node fetches another shard, which we missed at first: a node takes two orders and one snapshot at a time. They count only for three snapshots in a row, or a node with a full disk would fetch for ever.

The first version still failed in the simulation. A node that hears nothing reports to whichever node it guesses, so it was often silent too, and with the dead one made a mass loss, which holds every rebuild. Now a new node is active only once it has heard the directory, a silent node without replicas is no part of a mass loss, and an order's waits add up when it is dropped and given again.

**Cost.** A node that stays broken is tried again every 45 s, and can delay a rebuild by 15 s each time. A split that an operator ordered can be given up too.

**Tests.** `HealingTest.aNodeThatCannotTakeACopyIsPassedOverUntilItCan`, `aNewNodeThatHearsNothingIsGivenNothing`, and `aSlowCopyIsNotGivenUp` for the other side.
