# Steps in other languages

## The problem

An independent tester's Node.js step needed an HTTP server with its own idempotency, and 12 lines of Java. Whoever writes such a server must get every race right, and nothing tells them when they have not.

## How Skald reaches a worker

| option | verdict |
| --- | --- |
| Workers poll Skald for tasks | It needs a queue, leases and long polls in the core, and a second set of rules for doubt, pacing and restores. Not built. |
| `Remote.step("promo/redeem", input, Discount.class)`, as the tester sketched it | One stored action would hold every step's untyped input, so `skald upgrade` could check nothing. Not built. |
| **A record with no methods, which is an `HttpAction`** | Chosen. The core gained only `attempt.now()`, so that a signature has virtual time in a test. A checkout runs none of it. |

The signature is that of Standard Webhooks, which we already verified and other languages have libraries for. The call's key is its `webhook-id`, so the key is signed.
An answer counts only with the header `skald-outcome`. Otherwise a catch-all route's 200 would apply a step with no result, and a framework's 422 would refuse one that is in doubt.

## What keeps a saga right

Skald settles a run before it sends the undo, so we first meant the libraries to check the signature and pass the key on. That is not enough. An attempt that has timed out still runs in its worker.
It can commit after its repeat was refused, or after the undo. Only something that commits with the effect can stop it.

| option | verdict |
| --- | --- |
| Tell teams to be idempotent | An upsert survives a repeat, but not a late attempt after a refusal or an undo. |
| A cache of answers beside the effect | A kill between the two repeats the effect. |
| A lock on the key, held through the step | A frozen worker blocks every repeat, and each database has its own locks. |
| **The answer is inserted under a unique key, in the step's transaction** | Chosen. Attempts race, one commits, and the others roll back. It needs three methods of any database. |

- **A refusal is recorded in a second transaction,** so that what the step wrote before it is gone. If another attempt has won meanwhile, its answer is given.
- **An undo names only its run's key.** The worker has the input and the result. Skald's copy of the result lacks the fields that Java's record lacks, and a deploy that added a field to the input would have changed the body of an undo in doubt.
- **An undo of a run that is not recorded bars that run, and stalls.** Only an operator's `--applied`, a `--new-key` or a pruned row leads there. Running it could give back what was never taken, and skipping it could keep what was.
- **A run that has been undone is refused.** With any other service, a restored saga that the lost cluster had undone completes unpaid.
- **An unknown step or an unfit input is not recorded,** since a deploy mends it. The price is that a misspelt step holds its saga until then.
- **A result is checked before the commit,** for its size and against the undo's type. Afterwards only an operator could get past it.

An effect outside the transaction is still the team's to make safe, by the key. The Python rules are written once as coroutines, which the WSGI worker drives with no event loop.

## Speed

`clients/tests/time_workers.py` ran once. The Python caller, the worker, PostgreSQL 15 without `fsync` and any nodes shared four cores of a busy machine. Times are medians.

| a run in | small, ms | 500 kB, ms | a second, from 16 callers |
| --- | --- | --- | --- |
| `node:http` | 2.7 | 10.8 | 1,127 |
| Express | 2.2 | 14.6 | 794 |
| A `fetch` handler | 2.5 | 14.6 | 791 |
| WSGI | 2.4 | 13.7 | 413 |
| ASGI | 2.9 | 14.0 | 1,007 |
| A saga of two TypeScript steps, in two rounds | 23.4, 13.0 | 71, 77 | 267, 352 |
| The same in Python | 14.8, 10.3 | 64, 42 | 302, 329 |

The step's one statement took 0.2 ms alone, and a run makes five. So the ledger costs about a third of a small run. The look-up could go, since the insert would fail anyway, but then every repeat would run the team's code. The rates are one process's.

## Tests

`test_workers.py` holds an attempt inside its transaction with a database lock, and then repeats it, undoes it or kills its worker. With no unique key on the ledger, 20 of its 105 cases failed.
That also showed that a table made without the key would lose the guarantee in silence, so the insert now names its conflict, which PostgreSQL refuses on such a table.
`RemoteStepsTest` and the marketplace run Skald's side under seeded faults. `RestoredWorkersTest` adds a split and a restore, as `test_worker_sagas.py` does on real nodes.

## An independent test

An independent tester ran 5,000 sales on three real nodes, each with a TypeScript step and a Python step that wrote two rows in PostgreSQL. The steps threw, refused between their rows, or outlasted their time-out.
Each worker was killed every 15 to 30 s, and one was frozen too, beside nodes' deaths, a split and a deploy. Another 60 sagas timed out while both were frozen, and 655 were repeated after a restore.
Every step was whole and done once, or undone once. The 140 repeats that the old cluster had undone were refused.
