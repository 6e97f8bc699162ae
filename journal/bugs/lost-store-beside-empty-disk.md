# A replica cleared the last copy of its commits, beside an empty disk

**Found by** an independent tester, on real nodes. We had listed it as a [price](../lost-files.md#the-price) of the design.

**How it showed.** One node was down while deposits were confirmed. A second then started without its stores, and the third with an empty disk. All 12 wallets lost a deposit, and putting the stores back did not help.

**Cause.** An empty disk reported itself sound, and a rebuilding replica cleared its log once both peers had. Nothing compared their reports with that log. It also reported only its store's position, so the other two could elect a leader without it.

**Fix.** A replica gives up nothing until a peer has shown as much. `Remains` says what its log still shows.

- It reports the end of that log until it joins. Peers keep the least that they have been told, so an entry that never committed stops holding them up once it is given up.
- It does not join while the best report lacks an entry that it knows to be committed. That also catches an old disk.
- It counts an empty peer only if the other has all of its log. One that has lost part of its log can't know that, and waits.
- An empty disk goes only by sound peers.

Restoring the comparison with the commit index, which was the first idea, is not enough. It misses the last write, and does not stop the peers. The model's `SECOND_DISK` loses a commit without any one of the four rules.

**What we got wrong.** We first took every empty replica for an empty disk, and thought a clash too rare to matter. Within 200 seeds, a split's upper half that had started empty waited for ever beside one lost log.
An empty replica now counts as a lost disk only if its shard has never changed, or its node started without a map and has not been whole since. That [had to outlast a restart](restarted-empty-disk-clears-last-copy.md). Any other joins as before, and its peers see that by its term.

**What can't be detected.** An old disk that lacks only entries which the rebuilding replica does not know to be committed looks just like a follower that never got them. That case must heal by itself.

**Cost.** A lost log beside an empty disk now waits for an operator, even if the third replica happens to have everything.

**Test.** `MissingStoresTest.norIfTheOtherCopyOfTheLastWritesWasOnABadDisk`.
