# An older build erased a newer build's field that it ignores by name

**Found** by us, as what [an earlier fix](own-deserializer-loses-added-field.md) left. 0.2.0 did the same.

**Cause.** Jackson passes over a name under `@JsonIgnore`, in `@JsonIgnoreProperties` or outside `@JsonIncludeProperties` without telling.

**Fix.** Nothing tells a field that is not stored yet from one that is retired, but keeping either does no harm. So it is kept like one that an own reader passes over (`IgnoredNames`), and [never fails a turn](converting-reader-blocks-every-write.md).

**Cost.** Ignoring a field no longer erases it from what this release has stored. That takes a migration, as for a field that is removed.

**Still open.** It is dropped if a turn leaves its record in doubt, or if only the field that holds an annotated record lists the names.

**Test.** `SwallowedFieldsTest.aStoredFieldOutlastsABuildThatIgnoresItByName` and the three after it. `andAHolderThatListsThem` is expected to fail.
