# A cleared log kept its old commit index

**Found by** an independent tester, on real nodes. One node lost its store, another died for good, and `assume-lost` let the shard go on from a replica that lagged.
A later restart applied an entry that had never committed, and the node halted at every start. 0.2.0 does the same. With [our rule for a lost store](missing-stores-in-turn-clear-logs.md), one such store then stopped the shard.

**Cause.** `clear` dropped a log's entries, but not its commit index, which only grew. That is harmless until a shard goes back to a lower index. The replica then took its whole log for committed.

**Fix.** A clear resets it, in memory and in replay. Each later entry brings its own.

**Test.** `NodeStorageTest.aClearedLogForgetsWhatHadCommitted`. The model in `LogRecoveryTest` had copied the mistake, and now expects the reset.
