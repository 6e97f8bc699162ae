# A fallback for unknown tags or constants let an older build erase them

**Found** by us, while trying other annotations for the fault of [`ignoreUnknown`](ignore-unknown-drops-added-field.md).

**Cause.** With `@JsonTypeInfo(defaultImpl = ...)`, or an enum's default value switched on by `@JsonFormat`, an older build read a newer build's record or constant as the fallback, and stored that.

**Fix.** States and collections' values are read without those fallbacks, so the work waits. `defaultImpl` still reads a value that has no tag at all, which is how a record becomes one of several. Messages are not written back, and keep their fallbacks.

**Second fix.** An enum's own `@JsonCreator` or deserializer could do the same. We had thought that this can't be told from a deliberate conversion, such as of a constant's former name. It can: the fallback is what the code gives for
nonsense. If a stored text is not how its constant is written, and nonsense gives that same constant, the value is not read (`OwnFallbacks`). That holds for maps' keys too.

That claim went too far: see [former names](former-enum-name-unreadable-after-upgrade.md) and [numbers](numeric-fallback-erases-newer-constant.md).

**What is left.** A `defaultImpl` on a field, a fallback in a type that is not an enum, and an enum's field that has its own `@JsonSerialize` or `@JsonFormat`.

**Test.** `UnknownFieldsTest.aFallbackDoesNotEraseANewerBuildsTagOrConstant`.

`anApplicationsOwnFallbackDoesNotEraseANewerBuildsConstant` and `aFormerNameIsRead*` are beside it.
