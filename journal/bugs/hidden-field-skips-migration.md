# A hidden field let a result skip its migration

**Found by** an independent tester, on a real node. 25 euros were given as 25 cents.

**Cause.** A result of [unknown version](kept-result-of-unknown-version.md) passed if no old type could read it. But a customized record need not read its own answers: this one's constructor copied a list that they hide.

**Fix.** A failed read rules out only a plain record. A customized one is ruled out by a field that it lacks.

**Cost.** An unrelated result of unknown version gets 410 if such a record has all its fields' names, whatever their types.

**Test.** `DoubtfulResultsTest.aResultIsInDoubtThoughTheOldTypeCannotReadItsOwnAnswers`.
