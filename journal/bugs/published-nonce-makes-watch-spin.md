# A published result with a nonce made every watch spin

An independent tester (a model) published a link to pay at, with a nonce. Three reads gave three links, and one browser got over 30,000 events in 5 s from
a saga that only waited.

**Cause.** A published result was worked out at each read, and a watch's version is a hash of the answer. So no poll ever waited.

**Fix.** The first read stores the result in a row of the saga, and its answer leaves with that commit, as any read's does. The row goes when the saga ends.
Another build works the result out once more, and keeps the stored one unless its type has changed. 0.6.0 would leave such a row behind, so it is written
only from format 7. Until then a result is still worked out at each read.

An object whose state has a derived field that reads the clock spun likewise, and so could an ended saga's migrated result. Only a turn changes what is stored
of those. So a watch whose version names the present turn now waits, whatever is shown. The price is that a deploy which only changes a state's form reaches
its watchers when their wait ends.

**Rejected.** Storing each result as its step ends would keep reads free of writes. But every saga would pay, read or not. A step that ends before others of its
stage takes a short cut that would need a test for this, and sagas that 0.6.0 left waiting would have nothing stored.

**Cost.** A saga that ends looks for the row, unless it has stayed in its first leader's memory and its plan publishes nothing. So a checkout pays one test of a flag.

**Tests.** In `UnsteadyPlansTest`, `aPublishedResultIsWorkedOutOnceAndKeptThroughRestartsAndDeploys` and `aWatchOfAStateThatIsShownAnewAtEachReadWaits`. The
seeded simulation's challenges publish the time, and `ChallengeLoad` requires all reads of it to agree.
