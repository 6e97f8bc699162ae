# A split cut off slow attempts, so their declines stalled

**Found by** an independent tester, and [left open twice](slow-call-undoes-others-in-split.md).

**How it showed.** A bank took 4 s over one charge in 16, and declined it. After a split, 5 of 76 such checkouts waited for an operator.

**Cause.** A split waited 11 s for the attempts in flight, and cut off those that began meanwhile. Holding them back instead undid sound sagas. A hand-over has neither fault, since the old leader passes its answers on.
But a passed answer finds its call by a resident number, and a split turns every call into a row.

**Fix.** From format 7 on, a split passes answers on too, and so neither waits for nor holds an `HttpAction`'s first attempt. Its last batch makes each such call a row that is not due until a second after the attempt's time-out.
So neither half repeats it meanwhile, and they need no list of what to wait for. The answer names that row, and goes to its half once that has a leader. It counts only if the row still has the very same mark.

**What failed.** At first each answer was sent once. `PlannedChangesTest.aSplit` then lost one: the directory moves a half at once, and that answer came between the two groups.
An answer is now sent five times over four seconds. A copy finds no row, and does nothing.
The check then still lost 2 of 76 on a busy machine. A shard can commit two batches while it closes, and the second replaced the list of passed attempts with an empty one. A trace showed that second batch in 1 of 6 splits on starved cores. No simulated test brings it about.

**Cost.** If the node dies just after the split, those calls are repeated at their time-out, and not at once. Repeats, and actions that run their own code, are still waited for as before.

**Tests.** `PlannedChangesTest.norInASplit` and the two after it, and the check of this name.
