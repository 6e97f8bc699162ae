# Resident sagas

## The problem

A running saga was four kinds of row: its progress, its input, its timer and a detail for each result. A checkout lives for a tenth of a second, so nearly all were deleted before any checkpoint. Its progress
was logged whole in every batch that touched it. [The transition log](transition-log.md) allows sagas about 8 CPU-µs a checkout.

## The rules

1. A saga begins resident. It spills to rows if it waits for a signal, stalls, is idle between two looks a second apart, nears its deadline, holds over 32 KiB, or finds the shard's bound passed. All spill before a split.
2. A spilled saga stays rows until it ends. `SagaStore` hides the difference from `SagaMachine`.
3. A batch records each resident saga that it changed once, as it is sealed: all of it at its start and its decision, and otherwise only the branches that changed.

The outcome and the used id stay two rows, since the first expires and the second does not. A child saga can be one more `Branch.Kind`, with its result as the branch's detail.

## What we rejected

None of these was built.

| option | why not |
| --- | --- |
| Reviving a spilled saga, as first planned | It must delete every row and log the saga again, which should cost more than its last few steps as rows. And 5,000 large results can't all be resident, so the path for rows had to stay. |
| Spilling the oldest when memory is short | Sagas end in about the order that they start. With room for nine in ten, that spills all ten. |
| A record for each transition | A reply, the next stage and the journal's new head would be three records. A saga that ends in its first batch now has none. |
| Timers for resident sagas | Nearly all would be removed unused. `IdleSagas` keeps only the earliest deadline, and spills a saga as its own comes. |
| A migration of old sagas' rows | It would rewrite a day of outcomes during the upgrade's stop. `OldSagaRow` translates a row as it is read. |
| Reading a replayed saga's input from its journal | It would save logging the input twice, but a journal can expire while a cluster is stopped. |

The risk of rule 3 is a change that no record carries. An image holds every stored field, and simulated leaders compare theirs with a replay's. The planted bug `saga-reply-not-recorded` fails on the first seed.

## What each change gained

These come from three leaders on one thread, with no log, store or sockets, running Tidewell's checkout. Twenty start in each round, the provider takes 50 rounds, and one in ten is declined.
Each group's builds ran side by side, three times, on a crowded machine. A profiler divided the time. "Own" is `core.saga` with the encoding and the JDK's code that it calls directly, and "all" is everything under it.

| change | own, µs | all, µs | allocated, KB | logged, bytes |
| --- | --- | --- | --- | --- |
| Sagas as rows, batches not compressed | 9.7, 10.5, 8.0 | 23.6, 26.3, 21.3 | 44.9 | 3,273 |
| Resident sagas | 11.1, 10.6, 9.0 | 24.5, 24.0, 20.7 | 42.7 | 3,022 |
| Replies find their saga by nonce, planning makes less garbage, and no code runs for an empty result | 9.2, 8.8, 7.8 | 22.7, 21.2, 19.2 | 41.0 | 3,022 |

| change | own, µs | all, µs | allocated, KB | logged, bytes |
| --- | --- | --- | --- | --- |
| The same, once calls, channels and keys were resident and batches compressed | 8.1, 8.0, 8.0 | 18.2, 18.7, 17.9 | 32.9 | 999 |
| A resident saga holds its first waiter | 7.7, 8.8, 7.2 | 18.3, 21.0, 16.9 | 32.8 | 999 |
| The journal takes a branch's address, and not its text | 5.7, 5.3, 6.1 | 15.4, 15.3, 15.4 | 32.3 | 993 |

The last two columns are for the whole checkout.

**Residency alone gained nothing that we could measure on the leader's loop.** `Rows` had already kept running sagas as objects. It logs 250 bytes less, and what followers and checkpoints save is not in these figures.
The waiter's gain is within the noise too.

**The largest gain was one string.** The profile charged 3 µs to `Catalog.saga`, which runs once for each saga. That was a wrong label on inlined code, as the array copies under it showed: the time went on
making "type/key" for each entry of the journal.

**The budget is missed.** Of the 15.4 µs, values take about 4: parsing the request, storing and hashing it, and encoding each step. The journal takes 2, and posting messages and calls 1. Much of the rest is charged to
methods that only touch a saga, so we take it for cache misses. We did not try packing branches into arrays. On real nodes with one crowded core each, at 3,000 a second, the package's own share was 25 µs of 851.
