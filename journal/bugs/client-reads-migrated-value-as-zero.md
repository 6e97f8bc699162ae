# After a migration, the Java client read a balance or a result as 0

**Found** by an independent tester. A field went from `euros` to `cents`, and 500 cents were read as 0: from a saga that had ended, from a repeated call, and by a client that had not been restarted.

**Cause.** The client read Skald's answers with the mapper for other systems', which drops unknown fields and makes missing ones zero.

**Fix.** It reads them by the rules for a stored message. An unknown field is passed over, a missing one takes its `@Added`, and both at once are a rename, which throws. The test kit reads in the same way.

**What is left.** A migration that changes a field's meaning and keeps its name can't be seen in an answer. An ended saga's result and a remembered answer are given as they were written, as promised, and carry no version.

**Test.** `OtherBuildsTest`.

**Later.** Borrowing the store's readers for this [broke ordinary results](client-refuses-unwrapped-result.md). The rules are the same, but are now added to plain Jackson.
