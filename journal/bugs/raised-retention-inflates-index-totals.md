# Totals counted sagas that had expired

**Found by** an independent tester: after a raise from 36 s to 80 s, a count stayed at 3 for 16 s while a scan had nothing. Two seeds showed the same with no raise, after a node's death.

**Cause.** The time at which a saga goes was worked out twice. Reads asked `hasExpired`, which allows for raises and for gaps in the shard's dates. An index entry that outlived its first expiry was only looked at again after each quarter of the retention, six hours by default.

**Fix.** `BatchContext.forgetsAt` gives the first time at which `hasExpired` will hold, and the entry's timer is set to that. It searches the very function that reads use, so a new kind of extension can't make the two differ again.

Seeds 913020678 and 913042743 fail on 0.6.0, and pass with only this change applied to it.

**Rejected.** A shorter delay leaves the count wrong for less long, and has every extended saga read many times. Inverting the retention's and the gaps' formulas by hand would be a second definition again.

**Cost.** About 50 evaluations of a small function, once for each saga that was extended. Others pay nothing.

**Tests.** `RetentionChangeTest.aCountFallsAsSoonAsAnExtendedSagaExpires`, and `IndexFaultsTest.aCountFollowsAScanThroughPurgesAndChangesOfRetention` under seeded faults.
