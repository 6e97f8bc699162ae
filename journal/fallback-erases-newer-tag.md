# A fallback for unknown tags or constants let an older build erase them

**Found** by us, while trying other annotations for the fault of [`ignoreUnknown`](ignore-unknown-drops-added-field.md).

**Cause.** With `@JsonTypeInfo(defaultImpl = ...)`, or an enum's default value switched on by `@JsonFormat`, an older build read a newer build's record or constant as the fallback, and stored that.

**Fix.** States and collections' values are read without those fallbacks, so the work waits. `defaultImpl` still reads a value that has no tag at all, which is how a record becomes one of several. Messages are not written back, and keep their fallbacks.

**What is left.** The application's own `@JsonCreator` or deserializer can do the same, as can a `defaultImpl` on a field. Skald can't tell that from a deliberate conversion.

**Test.** `UnknownFieldsTest.aFallbackDoesNotEraseANewerBuildsTagOrConstant`.

`anApplicationsOwnFallbackDoesNotEraseANewerBuildsConstant`, beside it, shows what is left, and is expected to fail.
