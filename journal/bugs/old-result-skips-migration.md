# A result from 0.4.0 still skipped its migration

**Found by** an independent tester, on a real node. It is what [the last fix](kept-result-of-unknown-version.md) left.

**Cause.** A result was in doubt only if all of it fitted an old type, and it had that very hash.

**Fix.** It is in doubt if any part of it fits an old record, unless its hash shows that it has had the migration. Both its forms are tried: my first fix tried only what clients see, and missed a number shown as a string. An old type that is a tree or a map reads anything, so it raises no doubt.

**Cost.** More unrelated results from format 4 get 410 until their plan declares `returning`. One whose migration reads a tree or a map is still given as written.

**Test.** `DoubtfulResultsTest.soIsOneThatHoldsSuchARecordOrHasAnUnknownHash`.
