# One sold-out sale crashes a TypeScript worker at every attempt

**Found by** an independent tester, with a real node, PostgreSQL and Knex 3. It is a regression: 0.6.0's library refuses the sale and runs on.

**Harm.** The worker's process exits before it records the refusal. Each repeat ends the restarted worker too, with whatever other calls it has, so the saga does not end.

**Promise.** `docs/workers.md`: "For another database, implement the three methods of `Ledger`", and a `Refusal` settles the call.

**Trigger.** A ledger whose `db` is a query builder. A step takes a basket's items with `Promise.all`, and one branch refuses. Another then calls `db("stock").where(...)`, which it awaits.

**Seen.** The worker exited 6 and 7 times, and the sale was still running after 10 s, in 2 runs of 2. It never exited, and the sale was compensated with no stock taken, when the items were taken in turn, and on 0.6.0 (one run each).

**Cause.** The process's last error is the one from `loan.ts`, and the rest was read. Once the step has settled, [the view](worker-write-escapes-rollback.md) answers every method with `Promise.reject`. A builder's method gives no promise, so the chained `.where` throws a `TypeError`, and nobody handles the rejected promise. Node exits at that.

**Siblings,** read. Any method that returns no promise does the same, such as Drizzle's or Kysely's builders, or `pg`'s `escapeLiteral` and its `query` with a callback. The view guards only `db`'s own methods, so a ledger that gives `{ client }` is not guarded at all.

**Test.** `checks/finds/ended-db-crashes-worker`.

**Fix.** The view can't know whether a method gives a promise, so its answer serves as either. It takes any further calls, and rejects whoever awaits it. The rejection counts as handled, so one that nobody awaits ends nothing.

**Rejected,** unbuilt. Throwing at once suits a builder, but ends the process when a timer calls `db.query(...).catch(...)`. Wrapping `db`'s members too would put proxies where libraries expect their own objects, which is how this bug came. So a ledger that gives `{ client }` must end that client itself, and `Ledger` now says so.

**Cost.** None while the step runs. A late query's callback is never called.

**Test of the fix.** `test_a_refusal_stands_whatever_its_step_leaves_behind`, with `builder`.
