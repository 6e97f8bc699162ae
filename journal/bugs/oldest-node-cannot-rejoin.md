# The oldest node never rejoined after losing its disk

**Found by** an independent tester. With n1 and n2 replaced, an emptied n3 answered 503 for good.

**Cause.** Its file lists only older nodes, and connections are one-way. It took its leaders' frames, but had no address to answer to, and they sent their map only in answer.

**Fix.** Each new connection begins with a map update that names its sender and the directory. The directory also calls on silent nodes, for one that holds no replica. Its call alone would not do: if a peer restarts meanwhile, the directory's own shard waits for the empty node.

**Cost.** A few hundred bytes for each connection. The frame is one that 0.2.0 knows.

**Tests.** `TransportTest.eachNewConnectionCarriesTheGreeting`, and `HealingTest.foundersThatHaveLostTheirDisksAreFoundByAClusterThatHasLeftThem`. The simulated network needs no addresses, which is why no seed showed it.
