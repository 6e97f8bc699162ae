# A restore from a copy ignored the log of a lost store

**Found by** the seeded simulation, whose drill then stopped copying disks under that fault. One replica had lost its store and another's disk was old, so the last write was only in the first one's log. A running cluster [hands that tail over](../handing-over-a-tail.md), but `restore --from-copy` left the write out.

**Cause.** A log that did not go on from its own store counted for nothing.

**Fix.** If such a log would win the election, it is replayed on top of any other disk that reaches its start. If none does, the copy is refused. The drill copies disks under that fault again.

**Test.** `LostStoreTest#soItDoesInACopyOfTheDisks`.
