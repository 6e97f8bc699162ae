# A filling dropped an ended saga from its indexes

**Found by** seeds 445400490 on 50d73dfd and 446603055 on f20920c0. After a node was given up, a scan listed a saga that a look-up did not.

**Cause.** A new history takes back every entry and makes it again. An ended saga's terms come from its input, which the journal keeps for one retention from the start, while the saga stays for one from its end.
So a saga that had run for long could not be entered again. The manual stated that limit for every filling, though only a new index needs it.

**Fix.** An ended saga's entries can't be out of date. It keeps those of the indexes that are still declared, and posts them again as they are.

**Test.** `IndexFaultsTest.itThenKeepsAnEndedSagaWhoseInputHasExpired`, and `itThenLeavesEndedSagasAsTheyWereIfTheirInputsCannotBeRead` with the planted bug `index-drops-ended-saga`.
