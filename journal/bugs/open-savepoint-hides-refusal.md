# A Python worker's refusal is lost if another branch is in a savepoint

**Found by** an independent tester, with a real node, PostgreSQL and `AsyncWorker`. Release 0.6.0 has it too.

**Harm.** A sold-out sale does not end. The worker fails each attempt, and its pool discards a connection each time. Nothing is written.

**Promise.** `docs/workers.md`: a refusal settles a call.

**Trigger.** A step has two branches in `asyncio.gather`. One raises `Refusal` while the other is inside `async with db.transaction()`.

**Seen.** The sale was still running after 8 s, in 2 runs of 2, and in one on 0.6.0. With no savepoint it was compensated (one run). Branches in `executemany`, `copy`, `stream`, a pipeline or a named cursor did no harm, in 12 sales each.

**Cause.** The worker's log shows that psycopg won't roll the ledger's transaction back while the savepoint is open. Its `OutOfOrderTransactionNesting` takes the place of the `Refusal`, which is therefore never recorded.

**Siblings,** not tried. A `Worker` whose step has threads.

**Test.** `checks/finds/open-savepoint-hides-refusal`.

**Fix.** If the rollback raises in place of the step's exception, the ledger ends the connection, which rolls back too, and raises the step's exception. The refusal is recorded on another connection. A `Worker` with threads had the bug too, and has the same fix.

**Rejected,** unbuilt. Resetting psycopg's count of open savepoints would keep the connection, but that count is private. A step that *returns* with a savepoint open still fails, since a commit would keep half of that block.

**Cost.** One new connection for each such refusal.

**Test of the fix.** `test_a_refusal_stands_whatever_its_step_leaves_behind`, with `savepoint`.
