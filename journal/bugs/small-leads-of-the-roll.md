# A dead node's scheme, and a warning with no reason

**Found by** an independent tester, as leads.

**`skald status` showed a dead node at `http://`** after HTTPS had been switched on by hand. A live node corrects its own address, and a dead one's came from the file unchanged.
A node that was so switched now says the same of the nodes that it can't reach. Half-way through a switch that may be wrong, in the direction that sends no token in the clear.
The test is `FoldersTest.restartAndAddNodeFollowHttpsThatWasSwitchedOnByHand`.

**"What this node archives can't be restored yet: null"** was logged in a roll. 0.6.0 does not know the report, so its answer has neither a result nor a failure, which was taken for a refusal.
Only a failure is now logged. This was mended by reading, and has no test.
