# A kept result skipped its migration

**Found** by an independent tester, on a real node, though the manual admitted it. After receipts had gone from euros to cents, a repeated call and an ended saga still gave euros.

**Cause.** Both returned stored bytes, which passed through no codec.

**Fix.** `KeptResults` migrates them as they are read. The type hash that was always stored with a result tells its version. A call keeps only the clients' JSON, so the migration's old type must read every field of that.
What can't be migrated gets a 410 that says that the work was done.

A saga's result need have no declared type, so format 5 stores its classes' names. Finding the migration by the JSON's fields was rejected: an unrelated record with the same fields would have been converted too.

**Cost.** The row of a saga that returns a record grows by that name. Without `returning`, a result's version [is unknown](kept-result-of-unknown-version.md) if its saga ended in format 4, or its class has been renamed.

**Test.** `KeptResultsTest`.
