# Dropping an `Unknown` hides a removed field from erasure

**Found by** an independent tester (a model). It is a sibling of [removed-field-outlives-erasure](removed-field-outlives-erasure.md).

**Harm.** A handler replaced a state with the initial one, and the metric of erasure passed that turn. The phone number was still on the disk.

**Promise.** `docs/erasure.md` excepts only a field that a rollback or `--force` took away.

**Trigger.** One deploy removes a state's field and adds an `Unknown`, as the command asks. A later one removes the `Unknown`. Neither is forced, and neither is a rollback.

**Seen** in 2 runs of 2. With the `Unknown` kept, it passes. The check is `checks/finds/dropped-unknown-hides-field`.

**Cause** (read). `Schema.fieldsHiddenBy` compares only with the running build's fields, which no longer include `phone`. It does not ask whether that build has an `Unknown` that shows an earlier build's.

**Open.**
