**Harm:** wrong answer, after which a planned stop takes every shard down.

**Promise:** `monitoring.md`: `/health/safe-to-stop` says whether each of a node's shards could "go on without it". `skald guard` answers "Any one node may stop".

**Trigger:** the link between two of three nodes is cut, and neither leads a shard, here because an operator has given both `lead-nothing`. An ordinary fault, and an uncommon step. While they still led shards, the guard rightly refused.

**Seen** by an independent tester, in 2 runs of 2: the guard passed, n1 got SIGTERM, and none of 24 objects could be read in 15 s. With the link whole, all could.

**Cause,** by reading: `NodeHealth.steady` and `safeToStop` look only at links between a leader and its followers. Nothing asks whether the two that would remain can reach each other, other than through the node that is to stop.

**Siblings,** by reading: `skald restart` and `upgrade` choose their waves by steadiness alone (`WavePlanner.obstacleTo`). In a larger cluster, two nodes may share shards only as followers with no operator's help; see also `no-relay-outside-own-trio`.
