# A node that was cut from its own trio found no relay

**Found by** an independent tester.

**How it showed.** Of six nodes, one lost its links to the two with which it shares all its shards. It gave 503 for those shards and passed `/health`, though the other three nodes reached everyone.

**Cause.** The failure detector tried as relays only nodes that share a shard with one end. With trios, those were the very nodes that were out of reach.

**Fix.** Each round of indirect pings also takes the next two of the cluster's other nodes, so every node is tried in the end.

**Cost.** Two more pings every 640 ms for each silent peer. If only a few nodes of hundreds can relay, finding one takes many rounds.

**Test.** `RelayTest.aNodeThatIsCutFromItsOwnTrioReachesItThroughAnother`.
