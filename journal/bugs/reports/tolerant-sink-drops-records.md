**Harm** Lost data. The sink commits past a record that is in neither Skald nor a dead-letter topic, applies its key's later records, and keeps running.

**Promise** N2 and N3. kafka.md, of a record with no JSON: "With no such topic, the task fails".

**Trigger** A setting that Skald accepts: the manual's `errors.tolerance` of `all`, without its dead-letter topic, and with a converter that parses, such as `JsonConverter`.

**Seen** By an independent tester, in 3 runs of 3. The control passes.

**Cause** Connect drops the record before the task sees it. `SourceConfig` refuses that tolerance for this very reason, but `SinkConfig` does not ask for a topic beside it.

**Siblings** Not run. A transform that throws, and a converter whose schema registry is down, which would drop sound records.
