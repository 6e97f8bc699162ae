# A cut could expire before its copying began

**Found by** an independent tester, with 100 small files of code and a slow bucket. All five attempts failed.

**Cause.** Leases were renewed only while files were copied. With a short `eraseWithin` one lasts 8 s, which a slow shard's checkpoint or the upload of the code can outlast at every attempt.

**Fix.** `TimedCut` renews each shard's lease from its saving to the end of the attempt. A node that uploads still renews its own, since a coordinator of 0.4.0 does not.

**Cost.** At most one more small request for each shard every 2 s of a backup.

**Test.** `TimedCutTest`, and the check `saving-code-outlasts-cut`.
