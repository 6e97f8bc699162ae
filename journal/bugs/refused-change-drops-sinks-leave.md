# A refused change tells the operator to remove the list of a sink's earlier changes

**Found by** an independent tester, on a real node with a real broker and worker.

**Harm.** After a restore, the first settings take the records of the second ones. The status has said that they will stop at the change.

**Promise.** `docs/kafka.md`: "each record then belongs to the settings of its time", and after a restore "the sink stops where you changed it".

**Trigger.** A sink is changed once after a backup. A second change is refused, since the sink has failed. That status says "Put the earlier settings back, with no skald.allow.change", and the operator does so. The backup is restored before another change is granted.

**Seen.** In 2 of 2 runs the wallet ended with "abcd" of "ab", and the account with nothing of "cd". With the first leave kept, both were right.

**Cause,** read, and the statuses agree. The leave now lists every change, and the manual says to leave it set. `SettingsChange.refusalAt` still asks for its removal, where it should give the value of the changes that were granted.
The known issues list the harm of a removed leave, but here the sink itself asks for the removal.

**Siblings,** read. A task that runs with fewer changes in its leave than the cluster has says nothing, though it could give the right value while the cluster still has it. Putting back a saved copy of the settings has the same effect.

**Test.** `checks/finds/refused-change-drops-sinks-leave`, and `LossTest.aRefusedChangeAsksForTheLeaveOfTheEarlierOnes`.

**Fix.** The refusal gives the value that lists the changes that were granted. It asks for no leave only if there are none. Its words had been kept from the time when a leave named one change.

**What remains.** A task still runs with a leave that lacks granted changes, as the known issues say.
