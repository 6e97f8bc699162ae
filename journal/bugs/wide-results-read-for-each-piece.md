# A plan that used a wide step's results piece by piece was quarantined

A lead said that 500 results of 65 KB had once quarantined a saga on a node of 768 MiB. That did not repeat on a real node, but a neighbour did. A plan that called
`done.get(first).get(i)` for each piece of its next step was quarantined and undone, with 2,000 results of 20 bytes and with 500 of 2 KB.

**Cause.** Each `Progress.get` read and decoded all the step's results again. That quadratic work ran into the plan's limits of time and memory.

**Fix.** A plan's function reads each step's results once. Later calls share those that can't be changed, and decode any other only when it is looked at.

**Cost.** The stored bytes of results that can be changed are held until the function returns.

**Test.** `WideResultsTest`, which decoded 41,000 results for a saga of 400 pieces.

**On the way.** Giving back the same list is simpler, but a function that changes a result it was given would then see its own change at the next call, which it never did before.
