# A clean stop left its last second out of the archive

**Found by** an independent tester, on a single node, in three stops of three.

**Cause.** A segment ends only at a cut, and the node stopped before the next.

**Fix.** Once it has drained, a node waits until its replicas know that the next second is archived, or for 3 s. Followers wait too, since in a stop of all nodes the leader needs their votes. Cutting early would have been quicker, but would put the other shards' order in doubt.

**Cost.** With the archive on, a stop takes about a second longer. Nodes that are stopped seconds apart still leave the last writes to the next start.

**Test.** `ObjectStorageTest#anArchiveBringsBackAnEarlierSecondBesideItsClusterAndExpiresWithItsBase`.
