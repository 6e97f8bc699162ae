# A key's `@JsonCreator` no longer reads what clients send

Found by an independent tester. It is a regression since release 0.4.0.

**Harm.** A request that 0.4.0 took gets 400, "The body is not valid JSON", though it is valid.

**Promise.** `values.md`: Jackson's other annotations shape what clients send and see.

**Trigger.** A message has a map whose key is a record of several fields, with a `@JsonCreator` that parses a string. It is only ever received, so it has no `toString()`.

**Cause.** `CompositeKeys.isComposite` now ignores such creators, for reading as well as for writing.
