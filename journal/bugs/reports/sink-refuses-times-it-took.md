# A new sink makes dead letters of records that 0.4.0's applied

Found by an independent tester. **A regression:** 0.4.0 passes.

**Harm.** Once the plugin is replaced, every record of a working pipeline becomes a dead letter, while the task runs on and commits its offsets. Each refusal is stored under the record's key,
so by the manual no rewind applies it, even with the old plugin or a transform.

**Promise.** 0.4.0's `kafka.md`: another converter's structs are turned into JSON, and each record is applied once.

**Trigger.** A schema with a `Timestamp`, as JDBC sources and Avro give, and a handler that takes it as a `long`. That was the way that worked in 0.4.0, which sent a number. `Date` and `Time` have changed likewise.

**Cause.** `ConnectJson` always writes times as strings. The journal names that cost, but no setting keeps the old form, and the manual does not warn of it.
