# A shard that 0.4.0 led went unlisted after `assume-lost`

**Found by** an independent tester, as a lead.

**Cause.** Only the leader whose own election may have lost writes listed its shard. In the middle of an upgrade that may be a node of 0.4.0, which holds the shard's calls but lists nothing.

**Fix.** A leader that takes over a shard of format 4 lists it, if it is still recovering from such an election.

**What remains.** A recovery that is ended before any upgraded node has led the shard. Listing those too would bring up every `assume-lost` of a cluster's past at its upgrade.

**Cost.** An entry that is dismissed during both the upgrade and the recovery comes back at a change of leader.

**Test.** `InheritedLossTest`, which writes what 0.4.0 does. It was not run beside a real node of that release.
