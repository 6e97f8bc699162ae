# An older build erases an added field of a record whose own serializer writes a schema number (open)

**Found** as a lead, and shown by a unit test. The newer build stores `"schema":2` and a new field. The older one writes `"schema":1` and drops the field.

**Cause.** `SwallowedFields` takes a changed field for a reader that has converted an older form.

**Why it is open.** Three remedies were considered, for this and for [a record that a turn leaves in doubt](converting-reader-blocks-every-write.md). None was built.

- *Keep the field.* Beside `"schema":1`, the newer reader would not look for it.
- *Wait.* A plain deploy from schema 1 to a schema 2 that drops a field looks the same, and would wait for good. A stored value does not say which build wrote it, and taking a higher number for a newer one is a guess.
- *Have `skald upgrade` refuse.* It can't see what such code writes. Refusing the rollback is too late, since older nodes run beside newer ones during the roll itself.
  Refusing every change to a record with its own reader would stop the deploys that lose nothing, which are most.

A migration in place of the schema number makes older builds wait.

**Test.** `SwallowedFieldsTest.anAddedFieldOutlastsASerializerThatWritesASchemaNumber`, expected to fail.
