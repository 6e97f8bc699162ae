# A query that returned an `Iterator`, a lazy `Iterable` or a large `Stream` got 500

**Found** by an independent tester. 0.2.0 answered them all.

**Cause.** A result was written by its own class, and an iterator's has fields that would be lost. An answer that is too large with its omitted fields is written again without them, and by then a stream was spent.

**Fix.** A result declared as one of the three is written as declared, from a list that `OneShotValues` fills once. Without that list, the second write of an iterator would be `[]`.

**Test.** `CodecTest.aResultThatGivesItsItemsOnceIsAnsweredWhole`.
