# A reader that converts an older form blocked every write

**Found** by an independent tester, on real nodes. It was a regression from 0.2.0, caused by the fix for [own-deserializer-loses-added-field](own-deserializer-loses-added-field.md).
A new build dropped a record's `unit`, and its own deserializer turned a list of euros into cents. After a plain forward deploy, every write to the object got 500, for good.

**Cause.** `SwallowedFields` compared lists by their length, so it missed the conversion and took `unit` for a newer build's field. Carrying it would have converted the amounts twice, so the turn waited for a build that did not exist.
Two siblings did the same: a conversion that shows only later (an empty list of euros, to which a turn adds an amount), and a retired field in a list's item that a turn replaces.

**Fix.** What an application's own reader passes over is now kept apart from unknown fields (`PassedOverFields`), and never fails a turn. It is carried if the value then reads back the same and still fits.
If the turn leaves in doubt which record is which, only the instances that were read keep theirs. Otherwise it is dropped, as 0.2.0 always did.

**Rejected.** Comparing more deeply, or reading again without the field. Either mends the reported case, and neither sibling.

**Cost.** Part of the earlier fix is taken back. In a rollback, an older build with its own reader loses an added field, where it briefly waited, if its turn rebuilds a list's item under another identifier.
A value with both kinds of field is written and read back once more. Not measured.

**Test.** `SwallowedFieldsTest`: `aFieldByWhichTheReaderConvertsAListIsDropped` and the three after it failed before the fix. `aTurnThatMayHaveChangedItsRecordWaits` is expected to fail, and shows what was taken back.
