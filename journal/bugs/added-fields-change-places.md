# An older build moved added fields to other records

**Found** by an independent tester. After a rollback, moving 100 cents between two pockets swapped their owners.

**Cause.** The older build compared the JSON before and after the turn, and paired each record with any that looked as it had.

**Fix.** JSON is the wrong evidence, and the turn has better: the Java instances. The reader notes unknown fields against the instance that it makes, and `Lineage` follows instances. One that the handler passes on is the same
record wherever it goes, exactly as it would be under the newer build. So sorting, filtering, removing and moving are exact, even among equal items and between a collection's entries.

Only a new instance needs a rule. It is the record that it replaces under a field or a key. If a record is gone while any new instance of its class was written, or has moved while a new one took its place, the turn waits.

Failing every edit of a list but an append was the simpler plan. It would have held up every cart during a rollback, and for good in an application that once removed a field without a migration.

The fields are now written as they were read, without a tree in between, which had turned `-0.0` into `0.0`. They are also kept when a turn deletes its object, since an undo's deletion can be taken back.

**Cost.** More turns wait during a rollback, such as one that drops a list's oldest item and adds a new one.

**Test.** `UnknownFieldsTest`, and `AddedFieldsPropertyTest`, which gives each record a hidden owner and edits the value at random.
