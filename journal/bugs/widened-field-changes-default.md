# An added number that became optional lost its default of 0

**Found by** an independent tester (a model).

**How it showed.** A deploy added an overdraft of 0, and the next made it optional and empty in the initial state. `skald upgrade` took both. A wallet that had had no turn since then had no limit.

**Cause.** The notes of [a build's defaults](../check-and-reader.md#defaults) left out both zero and null, to keep manifests small.

**Siblings,** all confirmed by tests. A field with no stated default takes its type's, so these changed stored values too: a message's `long` that becomes an `Optional` or a `BigDecimal`, a list that becomes an optional list, and a field that the JSON of an `@Added` leaves out.

**Fix.** A null has a note. For a field whose default is only its type's, the two builds' shapes say whether that is null, and the check walks them where they differ.

**Rejected.** A note for every such field would put a line in the manifest for each path to each field of each message, and their number can grow exponentially with the depth.

**Cost.** One note for each null in an initial state or an `@Added`. Nothing on a request's path.

**Tests.** `DefaultsTest.aZeroMayNotBecomeNone` and the two after it.
