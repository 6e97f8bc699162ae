# `drain` counted nodes that could take nothing

**Found by** two independent testers, by reading.

**Cause.** The guard for three copies counted every `active` node. `drain --undo` made active a node that had never started, and a node stays active when it is dead. The drain was accepted, and then never ended.

**Fix.** Undoing a drain leaves a silent, empty node `joining` until it reports. Dead nodes don't count when a live one is drained or removed. Removing a dead node is judged as before, since that may be the way out.

**Cost.** None.

**Test.** `HealingTest.aDrainIsRefusedIfOnlyDeadOrUnstartedNodesCouldTakeOver`.
