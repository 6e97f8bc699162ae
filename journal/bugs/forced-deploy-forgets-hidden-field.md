# A forced deploy makes the metric of erasure forget a removed field

**Found by** an independent tester (a model). It is a sibling of [dropped-unknown-hides-field](dropped-unknown-hides-field.md).

**Harm.** The metric stood 8 to 9 s after a turn that anonymized a customer, whose phone number was still on the disk. So no alert fires, and the number stays for good.

**Promise.** `docs/erasure.md` says that a state's field that `--force` took away "holds `skald_erased_before_seconds` back".

**Trigger.** One forced deploy removes a state's own field, and an enum's constant that no stored state has. The constant can only be removed by force or by a migration.

**Seen** in 2 runs of 2. It passes if the constant stays. The check is `checks/finds/forced-deploy-forgets-hidden-field`.

**Cause** (read). Once every node runs a forced build, `Schema.overruledBy` drops all the written shapes of each value that the build can't read. `fieldsKeptUnseenBy` then finds no shape with the field, so `Builds.hiddenSince` gives 0.

**Siblings** (read). A field that a rollback or 0.6.0 removed earlier is forgotten alike, so any such forced deploy silences its alert. A later build that adds a field should then pass the check, though it can't read the states that still have the removed one.

**Fix.** Such a state is now recorded as the forced build really writes it: in its own shape, with the fields of each earlier shape that it lacks. The metric and later checks then see those fields, and the operator is still not asked about the constant again. A shape is JSON that 0.6.0 reads too.

**Left.** A cluster that 0.6.0 has forced in this way has no record of the field.

**Test.** `LackedFieldsTest.aDeployThatIsForcedForAnotherReasonForgetsNoField`.
