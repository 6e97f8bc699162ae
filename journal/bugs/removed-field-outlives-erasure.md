# A field that a deploy has removed outlives erasure

**Found by** an independent tester (a model).

**How it showed.** A deploy removed `phone` from a state, and a handler then replaced the state with the initial one. The metric of erasure passed that turn, and the number was still on the disk.

**Cause.** Every write carries a state's unknown fields along, for the sake of rollbacks.

**Fix.** A build that removes a state's own field is refused, unless it has a migration, which drops the field at the object's next turn, or an `Unknown`, which shows it to handlers. A shape that the cluster has run is a rollback, and passes.

**Rejected.** Dropping the fields when a turn returns the initial state would guess what the handler meant, and lose a newer build's data in mid-roll.

After a rollback, a forced deploy or a stopped cluster's upgrade, the metric still passed. [A second fix](dropped-unknown-hides-field.md) holds it back.

Three cases of `DeploysTest` went back to a build that had never run. They now begin on it.

**Test.** `SchemaTest.aStatesOwnFieldGoesOnlyInARollbackOrWhereItCanBeErased`.
