# A batch's write took effect behind a query that got 503

An independent tester (a model) found it while trying to break [the bound on held answers](batch-of-queries-fills-heap.md). With no fault, a batch
of "export, then clear" for 400 objects got `[503, 200]` for 233, and the repeated exports were empty. No release has it.

**Cause.** `HeldAnswers` dropped any answer that did not fit, though by then the leader had run the later calls. It took every call for one that a
repeat makes up for. That is untrue of a query with a write behind it, and of a command without a key. `Batch.join` did the same past 64 MiB.

**Fix.** An object's answers are kept up to its last call that can't be repeated. After a dropped answer the object's later ones are dropped too,
so the client repeats them in order. A dropped call still gets 503, never 429. To keep memory bounded, a batch asks three shards at a time for
results that must be kept, and once the loop is full the shards not yet asked get 429. `Batch.join` drops nothing.

**Cost.** A batch with such calls takes a round trip for every three shards, which was not measured. Each open one can exceed the loop's limit by
three shards' allowances.

**Test.** `LargeAnswersTest.noCallTakesEffectAheadOfOneThatMustBeRepeated`. `RoutesTest.everyAnswerThatTheCoreHasKeptIsSent` replaces the test
that demanded the drop in `Batch.join`.

**On the way.** Merely keeping those answers would have brought the full heap back, for batches of reads and writes. Sending each shard its share
of the allowance needs a new field in the frame, so it would not work in format 2.
