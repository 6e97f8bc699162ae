# Upgrading Skald made objects unreadable that held the former name of an enum's fallback constant

**Found** by an independent tester, on real nodes. With no change to the application, such wallets answered 500 for good.

**Cause.** We had claimed that [a fallback can be told from a deliberate conversion](fallback-erases-newer-tag.md). It can't if both give the same constant. And on 0.2.0 it was sound to retire a constant or a tag into a fallback, so `defaultImpl` and default constants had the same fault.
A sibling: the fallback constant's own key was refused under `@JsonKey`, as only its spelling as a value was known.

**Fix.** What an earlier format wrote last is read with all the application's fallbacks. A state whose [seal is withheld](rollback-revives-omitted-field.md) ends in a line feed, so that a constant which this release wrote there is still safe. A key is compared with the constant's spelling as a key.

**Cost.** Nothing in a value from 0.2.0 tells a retired constant from a newer one. So a rollback past a constant that was last written on 0.2.0 stores the fallback, as it did on 0.2.0.

**Test.** `FallbacksTest`. The tests of fallbacks in `UnknownFieldsTest` gave a newer build's value no seal, and now do.
