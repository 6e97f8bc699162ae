# A worker took a rollback for a commit

**Found by** an independent tester. A TypeScript step left a best-effort write unawaited. It failed between the ledger's insert and the commit, and 9 of 10 completed sales took no stock.

**Cause.** PostgreSQL answers `COMMIT` in a failed transaction with the tag `ROLLBACK`, and no error.

**Fix.** [A step's `db` ends with the step](worker-write-escapes-rollback.md), so the ledger's insert is the last statement, and fails if any before it has. The TypeScript ledger also checks the tag. It costs nothing.

**Test.** `test_code_that_outlives_a_run_changes_nothing`, with no mood. It showed the same loss in Python's `AsyncWorker`.
