# A failing read with a default got starts refused

**Found** by an independent tester. A read with a default of 1 s got 503, while its service took the saga's step at once. Half of 3,000 starts got 429.

**Cause.** The forecast leaves such a read out, but the step asks the same `ServiceAdmission`. There the held reads counted as a backlog of steps, and their limit of 1 s as the deadline to protect.

**Fix.** Reads that their sagas can do without are no backlog. `Launcher` says of each read whether it has a default, and admission passes over the lines of actions that have only been used with one. The tester's script now has no start refused.

**Cost.** A look-up for each read. Nothing is stored: a new leader learns it from the first read that it adds.

**Test.** `OptionalReadsTest`, with a read that fails and one that hangs.

An action that one plan uses with a default and another without still counts whole, since its calls share a line.
