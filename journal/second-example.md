# A second application, written from the manual

The API had been shaped by one application, Tidewell. To find what it assumed, `examples/bank` was begun from `docs/` and
`skald new` alone. That held until the first callback: the manual named `Outcome` but not its shape, so the API's source
had to be opened. Everything else in that first draft type-checked on guesses.

## Time to a saga that survives a kill

These are the commands' own times, run by a script, on 12 cores with a load average near 40 and Maven's downloads cached.
Reading and typing come on top.

| path | install | `skald new` | package | up | saga done, one node dead |
| --- | --- | --- | --- | --- | --- |
| The template's transfer | 21 s | 35 s | 47 s | 54 s | 56 s |
| `docs/getting-started.md`, beside two other builds | 48 s | 61 s | 73 s | 84 s | 95 s, with the node back |

`skald new` takes 13 s because the launcher builds Skald again, apart from `install`.

## What was in the way

| found | done |
| --- | --- |
| No page mentioned `skald new`, or said where to begin. | `docs/getting-started.md`. |
| Only `Event` and `Step` had their handlers shown. `outcome.result()` and a fake request's `uri()` were wrong guesses. | The signatures are in the tables, and callbacks have a section. |
| A plan could not say no to a signal's value, because `Refusal` is checked. | `Plan.require`, below. |
| The manual said to remove a plan when `skald running` showed none of its sagas, but it showed no versions. | A `PLAN` column. |
| On a build without its plan, a saga that waited for a signal looked healthy, while its signal got 503. | Its status gives the reason. |
| An undo or a callback can reach a deleted object, and would put money into a closed account. | Stated. The bank counts work under way, and won't close until there is none. |
| A migration gets zero or null, not the initial value, for a field added since the object was last written. | Stated. |
| `skald upgrade` with no `--classpath` said to check it. The log called n1 "node 0". | Both reworded. |

## Saying no in a plan

| option | verdict |
| --- | --- |
| Throw an unchecked exception | Works, but logs a stack trace, counts as a handler's failure, and puts a class name in the customer's reason. |
| Send the value to an object's step, which refuses | Two more commits, and a message with an empty undo. |
| Reject by cancelling the saga | Suits an operator, but a webhook has one address for yes and no. |
| Let every function of a plan throw `Refusal` | They could then refuse after the point of no return, where it means nothing. |
| `require(name, condition, reason)` | Chosen. It is a step with no work, so nothing stored changes, and a wrong place for it fails at start-up. |

## Left as it is

- A step after the point of no return must declare an undo that never runs.
- A wait can't be conditional, so "approve only large amounts" takes two sagas.
- A repeat of the signal that undid a saga gets 409, since an ended saga keeps no signals. The first seed of `Sim.explore`
  found this: the answer was lost, and the test kit took the repeat's 409 as a failure. The bank's scenario now cancels
  some wires instead, and rejection is tested without faults.
- A cron expression is parsed only when it is scheduled, so a client's bad one gets 500. The bank takes a day of the month.

## Deploys

`DeployTest` edits the bank's source and compiles four releases, because messages live inside the state's record and a
second state would mean a second copy of them all. It rolls out an added field with a new plan, then a migration without
the old plan, then the earlier release without the migration, and ends by restarting on a right one. Three wires wait
across those releases; each is paid once, and every balance is exact. It starts 15 node processes, and took 75 s on two cores
that other work shared.

Two procedures were tried by hand on three nodes:

- **A handler that never returns** held a thread on each node in turn, over 3 s. The object was then listed by `skald stalled`,
  could be read, and refused calls, while its neighbours worked. After `skald retry` its parked event was applied once.
- **All three killed, two restarted.** No shard had a leader, and `skald status` said that they waited for n3. `assume-lost`
  was refused for a live node, and for n3 brought back all 12 shards with the balances intact. n3 later rejoined.
