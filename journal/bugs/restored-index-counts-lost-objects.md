# A restored index counted objects that had been lost

**Found by** an independent tester, who took a backup while an index was being filled after `assume-lost`. The restored cluster had 149 such objects, and counted 187.

**Cause.** Entries carry the depth of the history in which they were posted, and a filling sweeps those of a lower depth. A restore takes the depth back to 0, so nothing was lower. The simulation showed worse: shards that had not yet begun to fill kept their state, and look-ups missed rows.

**Fix.** The number that entries carry never goes back. A shard that sees the depth fall goes on from the next multiple of 65,536. Others follow as soon as its word of coverage reaches them, so all fill again and sweep. No encoding changed.

**Rejected.** Counting every restore would fill all indexes after each one, though few follow a loss. Sweeping whatever has another number fails, since stale entries and new ones can both have 0. Dropping the entries during the restore leaves out shards that see no reason to post theirs again.

**Cost.** Two more bytes in each entry of such a cluster. A leader with an outdated history causes one more filling.

**Left.** A cluster that was restored wrongly before keeps its stale entries, until the index is given another name.

**Two wrong tests.** A backup just after the loss passed on the old code, since a small filling ends before any cut. Holding the other shards back left too few sound replicas to copy. The test now lets them go, and takes the first copy that can be restored.

**Test.** `IndexFaultsTest.andAgainInARestoreFromMeanwhile`.
