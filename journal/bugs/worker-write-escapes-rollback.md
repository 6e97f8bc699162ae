# A worker's step wrote after its transaction had ended

**Found by** an independent tester. A step took a basket's items with `Promise.all`, and one branch refused. All 20 sales were compensated, and 20 coats were gone. `asyncio.gather` did the same.

**Cause.** The step was given the pool's own connection, which takes statements after the rollback. They committed by themselves, or with another call's.

**Fix.** A run or an undo is lent a view of the connection, which takes no statement once the step has settled. In TypeScript that is a proxy around any ledger's `db`. In Python it is a subclass that shares the connection's state and guards `wait`, through which psycopg sends everything.

**What was rejected.** A plain proxy in Python misses a cursor that was made earlier. Closing the connection after a refusal is as safe, but costs a new one for each sold-out sale. Neither was built.

**Cost.** One small object for each call. A Python ledger for another database must end its own `db`.

**Tests.** `test_code_that_outlives_a_run_changes_nothing` and `test_nor_does_code_that_outlives_an_undo`, behind all five servers.
