# The search for masked keys made a large map slow to read

**Found by** an independent tester, before any release had it. The Java client took 6 s to read a map of 10,000 keys that validate themselves and have their own `toString()`. On 0.4.0 it took under 1.5 s.

**Cause.** [The search](client-takes-mask-for-key.md) changed each character of each key, and most changes cost an exception.

**Fix.** `ExactValues` makes at most 256 changes for each class of key in one value. A mask belongs to the class, so the first keys show it.

**Not covered.** A class that masks only some of its keys, if none of those is among the first. They are read as on 0.4.0.

**Test.** `HiddenFieldsTest.theSearchForAMaskDoesNotGrowWithTheMap`.
