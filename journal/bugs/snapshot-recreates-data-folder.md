# An arriving snapshot made a renamed data folder again

**Found** by reading, and shown by a test. A chunk that arrived while the data folder was renamed made `data/scratch` anew. `mv` would then put the real folder inside the new one.

**Cause.** `SnapshotImport` made its folder and every missing one above it.

**Fix.** It makes only its own. The import fails, and the snapshot is offered again.

**Test.** `MovedFolderTest.anArrivingSnapshotDoesNotMakeTheDataFolderAgain`.
