# Taking entries a few at a time quarantined the object

An independent tester (a model) found it on real processes. 2,000 pairs of `page` and `remove` in one turn took over 104 MiB.

**Cause.** Each page asked the store for as many more rows as the turn had effects, and searched the list of effects for each.

**Fix.** `TurnEntries` keeps the turn's changes in a sorted map, merges them with a scan that stops at the limit, and remembers the ranges that the
turn has emptied.

**Cost.** A second copy of each changed key, until the turn ends.

**Test.** `BufferedTurnTest.takingEntriesOneAtATimeReadsEachOnlyAFewTimes`. `pagesAndGetsShowTheTurnsOwnChangesOverWhatIsStored` compares the merge
with a map.
