# A value of a `defaultImpl` that is not also in `@JsonSubTypes` could no longer be stored

**Found** by an independent tester, on real nodes. Every write to such an object got 500 after the upgrade.

**Cause.** `defaultImpl` was hidden from Jackson, so the tag that the build wrote for that class was unknown to it.

**Fix.** The [resolver of tags](field-fallbacks-erase-newer-values.md) accepts the class's own tag. It accepts any where the class writes its tag itself and either keeps it in a field or is not listed under a name.

**What failed.** The first attempt let an unknown tag through, and then checked that the value wrote it again. Jackson caches the reader that it has taken for a tag, so the next read would not have been checked at all.

**Cost.** An unlisted default whose getter gives a constant tag replaces a newer build's subtype, as on 0.2.0. Listing it under that name prevents this.

**Test.** `FallbacksTest.aDefaultImplNeedNotBeListedAsASubtype`, and `IgnoreUnknownTest.aDefaultImplThatKeepsItsTagMayTakeAny` and `aDefaultImplWithOneTagTakesNoOther`.
