# A mended migration left an index wrong

**Found** by an independent tester, on real nodes. After a faulty migration had been mended, the index of overdrawn wallets listed five that were in credit, and missed the five that were not.
A changed constructor, accessor or `@Added` value did the same, as the manual admitted.

**Cause.** An index's id guessed whether stored values still read as they had, from the number of migrations and the initial state. A row was confirmed against what had been posted, and not against its state.

**Fix.** The id is now the definition alone. A shard notes the stamp of the build that has checked its entries, which hashes the whole class path. Any other build withdraws the indexes, works out every owner's terms, and posts the differences.
Release 0.4.0 leaves no stamp, so whatever it filed is [checked](upgrade-takes-saga-index-away.md). A look-up also works out each row's term from its state, and a mismatch has that shard checked.

An unreadable owner used to stop the filling of all indexes. With a check at every deploy that would have spread too far, so it now holds up only those of its type.

**Rejected.** Hashing only the records' classes misses helpers. Answering during the check would leave out matches without saying so.

**Cost.** Every deploy takes indexes away for one pass over the indexed objects and sagas, which reads the journal of each ended saga whose input is indexed. In a roll, a shard begins again whenever it moves between builds.
A look-up decodes each state once more. Neither was timed at scale. An ended saga whose input has gone kept the terms that a faulty build gave it, until [a later fix](ended-saga-keeps-wrong-terms.md).

**Test.** `IndexPropertyTest`, `CodeDigestTest` and `IndexTest.aRowThatNoLongerMatchesIsNotGivenAndHasItsShardGoneThrough`.
