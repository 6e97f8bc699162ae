# A result skipped a migration whose old type lacked its annotations

**Found by** an independent tester, on a real node. A bill of 25 euros was given as 25 cents, with a 200.

**Cause.** No version had the result's hash, so Skald asked whether the old type reads its JSON. That type had left out the date's `@JsonFormat`, as it may, and so did not.

**Fix.** If either the old type or the present one is customized, only its fields' names can rule a result out. Such a result gets 410.

**Test.** `DoubtfulResultsTest.norThoughItLacksTheFormat*`.
