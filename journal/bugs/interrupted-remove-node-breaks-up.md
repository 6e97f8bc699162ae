# After an interrupted `remove-node`, `up` and `upgrade` timed out

**Found** by an independent tester. `up` waited out its time-out and said "n4 is not ready", and `upgrade` gave advice that did not help. 0.2.0 did the same.

**Cause.** The removal ends by itself, but only the command takes the node out of `cluster.json`. A removed node is never healthy.

**Fix.** While they wait for a node, the commands ask the directory every 2 s whether it has been removed, and if so fail and name `remove-node`. `upgrade` and `restart` also ask before they change anything.

**Not taken.** Asking the node itself. One that was down when it was removed is turned away by its peers, and may never learn of it.

**Test.** `GrowingTest.commandsNameARemovedNodeThatTheFolderStillLists`.
