# An upgrade dropped the doubt of calls that a restored cluster had not tried

**Found by** us, by reading. Release 0.2.0 restores a backup, its calls are released, and the cluster is upgraded while some are still queued. Those counted as never sent. So a plain refusal could settle a charge
that the old cluster had made, and the key's age was counted from the new attempt.

**Cause.** 0.2.0 put such a call in doubt as it dispatched it. We had moved that to the restore and to the call's creation, neither of which this release sees for those calls.

**Fix.** `Calls.doubtedIfRestored` applies 0.2.0's rule again, but only to a call that has had no attempt and is not listed. An operator's retry moves a listed call's due time, which is what had made the rule wrong.

**Cost.** In a cluster that has ever been restored, a look at the saga's row before each call's first attempt.

**Test.** `RestoredCallsTest`, which failed before. It writes the rows as 0.2.0 did, and does not run that release.
