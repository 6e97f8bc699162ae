# The feed gives a removed field's old value in place of a derived one

**Found by** an independent tester (a model), on one real node with no fault. The fix of [source-drops-field-in-rollback](source-drops-field-in-rollback.md) made it: 0.6.0 passes.

**Harm.** A follower gets a state that the object never had, with no `error`. This breaks the promise that an entry of the feed has the new state.

**Trigger.** A deploy removes a state's own field, which needs no migration, and derives a property of the same name. `skald upgrade` accepts that.

**Seen.** In `checks/finds/feed-repeats-removed-field`, a read gave a total of 570. The feed gave `{"prices":[500,70],"total":570,"total":500}`, which Python read as 500, and `skald follow` printed a state that it read likewise.
That was so in 2 runs of 2. With the property named `sum` it passed, and on 0.6.0 too (one run each).

**Cause** (read). `UnknownFields.addKeptTo` appends the stored fields that this build lacks, without looking at the names that are shown already. Every write keeps those fields, so every later entry has the stale value too.

**Siblings** (read).

- A rollback of a deploy that began to store a derived property gives the same two names.
- A field that was removed for good is in every later entry, though no read or export shows it. That includes one that `WRITE_ONLY` hid, which now reaches a Kafka topic.
- The entry's `typeHash` is still that of the build's own type.

**Fix.** A stored field that this build lacks is added only under a name that the build has no use for. A name is in use if the shown state has it, or if the state derives a property of that name, since `@JsonInclude` may leave that out.

**A second bug in the same line.** The kept text is in stored form, which has control bytes as markers, such as before a small `Long` in an `Object` field. They went into the page, which was then no JSON. They are now taken out.

**A wrong guess.** The first fix took the shown names from `Json.tree`, which rejects duplicate keys. An independent tester stopped the feed with a map whose two keys are shown alike. Values are now only stepped over.

**Cost.** The shown state is scanned once more, but only for an entry that has such fields. It was not timed.

**Left.** A field that was removed for good is still in the feed under its stored name, even one that was hidden. A shard can't tell a removal from a rollback, after which the follower needs the field. `skald upgrade` now refuses a removal with no migration or `Unknown`, and either keeps the field out of the feed. So this takes `--force`, a stopped upgrade, or a removal under an earlier release.

**Tests.** `FeedTest.butNotInPlaceOfAPropertyThatItDerives` and `andGivesItAsPlainJson`.
