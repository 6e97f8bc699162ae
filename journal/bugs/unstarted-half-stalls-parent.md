# A split's lower half stalls while the upper can't start

It is a known gap, and stays open. `UnstartedHalfTest` shows it by dropping the frames of the upper half's group, and shows that the lower half recovers once they flow.

**Cause.** Until the upper half has committed an entry, the lower half's store is the only sure copy of its rows, so it takes no checkpoint. Its changes stay in memory, up to their bound.

**Why it stays.** With a checkpoint, a lagging replica could get a snapshot from after the split, and so never make its copy. One lost disk could then lose the upper half's rows. Both halves are on the
same three nodes, so what stops the upper half on two of them, a cut link or a full disk, usually stops the lower anyway. A fix needs a second durable copy that snapshots carry, and a change to the model. We did not attempt it.
