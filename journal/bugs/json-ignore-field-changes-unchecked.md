# A stored field that also had `@JsonIgnore` was never checked

**Found** by an independent tester, on real nodes. In the map behind a generated class's `@JsonAnyGetter`, a `Long` came back as an `Integer`, and an `Instant` as a `String`.

**Cause.** Such generators put `@JsonIgnore` on the map itself, which the round trip took to mean that it need not be kept.

**Fix.** An ignored map is compared if the class has an any-setter, and an any-getter that is named after it. Comparing every ignored map would have refused classes with a cache.

**Left as it was.** Any other field with `@JsonIgnore` is not stored, as it asks. The manual now says so. An any-getter with another name than its ignored map is still not checked.

**Test.** `ClassMarksTest.anIgnoredFieldIsCheckedIfAnAnyGetterStoresIt`.
