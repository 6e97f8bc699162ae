# An added field lost a kept result

**Found** by an independent tester, on a real node. A result's record had `@JsonFormat` and an old migration. After a deploy that only added an optional field, a repeated call got 410. No release had this bug.

**Cause.** [An earlier fix](repeat-gives-unmigrated-result.md) took any other type hash for an earlier version, but the hash of a customized class covers its fields too.

**Fix.** Such a result is outdated only if its hash is one that an earlier version is known to have had. Any other is given as it was written, with its own hash, as in 0.4.0.

**Cost.** A customized result that did miss a migration is given as written too, and not as a 410, if it was not written as the migration's old type is declared, or if it lies inside another record and its fields have changed.
The hash can't tell those from an added field. Storing the version with each result would, but needs a new encoding.

**Test.** `OutdatedResultsTest`.
