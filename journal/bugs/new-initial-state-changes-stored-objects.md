# A change of the initial state changes stored objects, with no turn

**Found by** an independent tester (a model), from an earlier tester's lead.

**Harm.** Two stored wallets showed a bonus of 100 cents, and an index summed them to 200. A deploy then set the bonus of new wallets to 0. The wallet that had had no turn since the field was added lost its bonus, and the other kept it. No handler ran, and nothing warned of it.

**Promise.** Reads are linearizable, and the runbook says that only handlers change state. `docs/values.md` says that an added field takes its value from the initial state, but not that it does so again at every read. `docs/upgrades.md` has no row for a change of the initial state.

**Trigger.** One deploy adds a field to a state. Any later deploy changes that field's initial value, while some stored object has not been written since.

**Seen** in 2 runs of 2, on 0.6.0, and `skald upgrade` accepted both builds. With the initial state kept, it passed (one run). The check is `checks/finds/new-initial-state-changes-stored-objects`.

**Cause** (read). `AbsentFields.valueOf` copies the field from the running build's initial state at each read, and nothing stores it. `Schema.Value.initial` records only where the initial state has records, so the upgrade's check can't see that a value has changed.

**Siblings** (read). A changed `@Added` should do the same to stored states, collections' values and waiting messages. During the roll, the answer depends on which node leads. An initial state that is built from a setting or the clock needs no deploy at all.

**Fix.** A manifest now has hashes of what its build gives to absent fields, from the initial state or from `@Added` (`Defaults`). The directory refuses a build that gives something else than a running one, for a field that some stored shape lacks. `@Added` with the former value lets the initial state change. [The design](../check-and-reader.md) has the options.

**Not covered.** A setting that changes an initial state at a plain restart, and the one deploy that leaves 0.6.0, whose manifests have no hashes. A stopped cluster's upgrade compares only fields with `@Added`.

**Test.** `DefaultsTest`.
