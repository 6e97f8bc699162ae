# A repeat went through a migration that was older than it

**Found by** an independent tester, on a real node. A handler began to answer with a record that had always had a migration, and repeats got 410. We then found that a result with the old type's fields was converted, from 5 to 500. No release had this bug.

**Cause.** Every plain type has the hash 0, so the handler's former result passed for the new one's first version.

**Fix.** In format 5, a key keeps a hash of the migrations that its build had. While those are the same, a repeat gets the first answer, and nothing is guessed. In any format, so does one whose answer is a number, a string or a boolean.
At first that went for any answer with no field, which left `{}` unmigrated, and `[]` with its old hash: `empty-result-skips-migration`.

**Cost.** Eight bytes for each key, in an application that has migrations.

**Still open.** The former result is still taken for the first version if the key is from format 4, or its build [can't be worked out](repeat-meets-its-own-builds-migration.md). That is how a renamed class looks.

**Tests.** `KeptResultsTest.aResultWithNoRecordInItHasMissedNoMigration` and the two after it.
