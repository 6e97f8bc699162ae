# A refused `add-node` blocked the next

**Found by** an independent tester. `add-node --zone eu:a` failed, and `--zone a` then got "the name n4 is taken".

**Cause.** The node was listed before its file was checked. The next run took any last node that was still joining for its own unfinished work, whatever its options.

**Fix.** The file is checked first. A listed node counts as this command's own only if its details are the same. Otherwise the next name is used, with a warning that names `remove-node`. That also frees a cluster in which 0.4.0 has left such a node.

The command does not remove that node itself: someone may have added it over HTTP, and be about to start it. With `--containers` its address stays taken.

**Test.** `FoldersTest.anAddNodeThatWasRefusedOrInterruptedDoesNotStopTheNext`, and the check.
