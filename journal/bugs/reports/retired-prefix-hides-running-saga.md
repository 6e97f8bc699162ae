# Retiring a type that was placed by prefix hides its sagas from every command

Found by an independent tester. 0.4.0 has it too.

**Harm.** A saga that is still `compensating` gets 404, "there is no saga". `skald stalled` lists its refund, but `skald resolve` says that there is no such call, so a refund that
needs an operator can't be settled. `skald purge` says of an ended saga that it does not exist, while its input and result stay stored.

**Promise.** upgrades.md: an accepted build "can finish all stored work". An acknowledged saga is never lost, and every saga ends. erasure.md: an ended saga can be purged.

**Trigger.** No fault but a failing refund. A build drops a saga type that had `placeByPrefix`. The upgrade accepts that once its sagas have ended or are being undone, as after the
`bulk cancel` that upgrades.md suggests. objects.md tells users to replace a type in order to change its placement. A type that is placed by whole key works as it should.

**Cause.** `Placing.place` and `Catalog.byPrefix` go by the running build, so the request gets the whole key's hash, and looks for another row. The agreement's `Placements` still has
the type. The build can't keep `placeByPrefix` without the type. By reading, `retry` and `dismiss`, and the calls of a retired object type, go the same way.
