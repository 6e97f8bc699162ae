# A narrowed window of children gets its saga undone

**Found by** an independent tester (a model), on a real node. It came with [the narrow window](wide-tree-shuts-out-others.md), and 84efea080 does not have it.

**Harm.** On a host that is busy but refuses nothing, a saga that fits its deadline well is undone, with all its children.

**Promise.** [Sagas](../../docs/sagas.md) says that fewer children run at once only while "their deadline allows".

**Trigger.** A wide step is followed by steps that need over half of the deadline. Here 600 children each make a call of 0.5 s, and three calls of 6 s follow, under the default 30 s. Four clients keep the loop busy with other objects.

**Seen.** The children took 13 s and the saga was undone, in 2 runs of 2. Every client's call got 200. On 84efea080 they took 2 s, and without the clients 4 s, and the saga completed (one run each).

**Cause,** read. `Family.hasTimeToSpare` lets a step use half of the whole deadline, whatever the plan has still to do. `ChildWindow.tick` narrows from 85% busy, with no queue, and even if the children only wait for a service.

**Siblings,** read. Past the point of no return a step always has "time to spare", and nested steps get one place each. `wide-tree-shuts-out-others` failed in one run on crowded cores for that reason or another: after 151 s its root had decided, and had 95 of 100 children left.


**Fix.** The narrow window is reverted. A step can't know how much of the deadline its plan's later steps need. A refused start can be repeated, and an undone saga can't, so the old bug is the lesser.

**Test.** After the revert, the check failed once on cores that were six times oversubscribed, with 13 s again. On two cores with priority it passed in 3 s, beside 84efea080's 2 s.
