# With `ignoreUnknown`, an older build erased added fields

**Found** by an independent tester. A deposit after a rollback erased 700 points.

**Cause.** Unknown fields are collected only after the ordinary read has failed, and the annotation kept it from failing.

**Fix.** The store's mapper does not see `ignoreUnknown`. That alone would make such records wait, for ever if a field was removed long ago. So the unknown fields of every record that Jackson reads itself are now carried too, through
its hook for unknown properties, with the same guard against renames. A migration's old type can no longer drop fields unseen. Clients' JSON is read as before.

An annotation of the application's that bundles Jackson's was not noticed at all, and now is.

**Test.** `UnknownFieldsTest.ignoreUnknownDoesNotEraseThem` and `ignoreUnknownHidesNeitherARenameNorAFieldThatAMigrationWouldDrop`.
