# A worker's result is refused if two of its record's own fields are spelt alike

**Found by** an independent tester (a model). It comes of [the fix for misspellings](annotated-result-hides-misspelling.md).

**Harm.** The worker applies a step and answers correctly, but the saga stalls for good with `Field "id" is unknown; the field is spelt _id`. The same program completes on 0.6.0.

**Promise.** `docs/values.md` says that an `Optional` field may be missing, and the worker spells the other as Java does.

**Trigger.** A result's record has one of Jackson's annotations, such as `@JsonIgnoreProperties`, and two fields whose names differ only in case, hyphens or underscores, such as `id` and `_id`. The worker leaves out the optional one.

**Seen** in 2 runs of 2. It passes with both fields given, on 0.6.0, and at 84efea080. The check is `checks/finds/like-named-fields-stall-step`.

**Cause** (read). `Misspellings.NameReader` notes every name in the object, including those that filled another field. `StrictRecordReader` notes only the unknown ones.

**Siblings** (read). A name that an alias, an unwrapped part or a `@JsonAnySetter` takes.

**Fix.** A name counts as a misspelling only if it is no field of the record, or of the one that it is unwrapped in. An alias of one field that is spelt like another, absent field is still refused.

**Test.** `WorkerJsonTest#aNameThatFillsAnotherFieldIsNoMisspelling`.
