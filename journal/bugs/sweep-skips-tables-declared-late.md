# A split's sweep passed over the indexes' tables

**Found** by `IndexFaultsTest` and seed 3, before any release had it. Both halves of a split kept each other's entries.

**Cause.** The sweep's cursor only goes up, but it took the tables in the order of their declaration. A new table with a high number had been declared before those of the indexes.
We first suspected the new check of indexes, which had been added at the same time.

**Fix.** The sweep sorts its stretches by key, at no cost.

**Test.** `IndexFaultsTest`.
