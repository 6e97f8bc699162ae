# A record that holds its own kind can't be migrated

**Found by** an independent tester (a model).

**How it showed.** A build with a migration for a tree did not start: the record was "also stored inside" itself.

**Cause.** `Codecs.whole` excepted a state that holds itself, but no other record.

**Fix.** Both have the one rule: a migration converts the whole value.

**Test.** `SchemaTest.aRecordThatHoldsItsOwnKindMayBeMigrated`.
