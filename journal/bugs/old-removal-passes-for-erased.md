# The metric of erasure passes turns that kept a field which was removed under 0.6.0

**Found by** an independent tester (a model). It is a sibling of [dropped-unknown-hides-field](dropped-unknown-hides-field.md), whose fix is meant to cover "removals under earlier releases".

**Harm.** The metric stood 12 s after a turn that anonymized a customer, whose phone number was still on the disk. The log says to "repeat the erasures made since skald_erased_before_seconds", so an operator who obeys it leaves that number there for good.

**Promise.** `docs/erasure.md` says that whatever was deleted before the metric has left the disks. It excepts only a rollback and `--force`.

**Trigger.** Under 0.6.0 a deploy removes a state's own field, as that manual allows. A turn replaces the state, and Skald is then upgraded.

**Seen** in 2 runs of 2. It passes if the turn comes after the upgrade. Deploying an `Unknown` and repeating the turn did erase the number, and released the metric. The check is `checks/finds/old-removal-passes-for-erased`.

**Cause** (read). `Builds.hiddenSince` takes the time at which format 7 is agreed, though the field has been hidden since some earlier time that it does not know.

**Sibling** (read). The changelog does not tell such a cluster that the alert will fire after the upgrade, or to repeat its earlier erasures.

**Fix.** A field that is already hidden when format 7 is agreed counts as hidden from the beginning. The alert then fires at once, and the operator repeats all earlier erasures.

**Test.** The check, and `LackedFieldsTest.itCountsNoTurnAtAllIfTheFieldWasRemovedUnderTheLastRelease`.
