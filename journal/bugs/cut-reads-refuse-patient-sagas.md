# Reads that are cut short get patient sagas refused

**Found** by an independent tester, trying the fix for [abandoned reads' permits](abandoned-read-keeps-permit.md). It is a regression.

**Harm.** A service answers every read, only more slowly than one plan waits. Skald all but stops calling it, and refuses the sagas of another plan that has ample time for the same read.

**Promise.** "Skald keeps fewer calls in flight to an address that times out or answers 429 or 503", and "Reads with a default are no backlog" (docs/actions.md). This service does neither by its own time-out. The fix also says that a read which is cut short does not count against its service.

**Trigger.** Sales, at 100 a second, take a default after 1 s. Loans, at 10 a second, need the same read and have 10 s. The read begins to take 1.5 s. No limit is declared.

**Seen.** In two runs of two on one shard, 172 of 300 and 221 of 401 loans got 429. In the run that counted calls, they fell from 110 a second to 4 or 5 within 20 s, and stayed there. On 84efea080 that load's 401 loans all completed. With a limit of 3 s for sales, all 300 do.

**Cause** (read). `InFlightCall` no longer calls an unwanted read's time-out an overload, but it is still an `Ending.Failed`. `Window.ended` narrows by half a call for each, and sets a bit in `failures`. Once over two thirds of an action's reads are cut short, its window closes. Most probes are sales' reads, which are cut short too, so it stays closed. The window also learns no time from those reads.

**Siblings** (not tried). From a quarter of the reads, the window is `ailing`, and retries draw on the budget for failures. One plan whose sagas reach a read with little of their deadline left should do the same.

**Fix.** A read is cut short only under a limit in flight, and then counts neither for its service nor against it.

**Test.** `OptionalReadsTest.readsThatOutlastTheirSagasAreStillSent`, and `checks/finds/cut-reads-refuse-patient-sagas`.
The check failed on crowded cores, where the cold node was refusing starts before the service slowed. It now waits for 5 s with no refusal first, and its verdict is unchanged.
