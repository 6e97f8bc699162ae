# An old build refuses work on a state that it has read in part

**Found by** an independent tester (a model).

**How it showed.** In mid-roll, an upgraded node stored an overdraft in a nested field, and died. An old node read the account without it, and its handler refused a scheduled payment. The occurrence was used up, and the client's 422 was kept under its key.

**Cause.** Only the state's write tested for a field that had been lost in reading. A refusal or an exception left the turn before that.

**Fix.** `BufferedTurn.run` makes the test however the handler ends, unless it is a query. That covers steps, events, undos, firings and collections' values at once.

**Cost.** One null test for each turn. A refusal that did not depend on the field now waits too, since nothing can tell.

**Test.** `HalfReadValuesTest`, whose four cases all failed before. Its first version waited hours of simulated time, and took 149 s in retries.
