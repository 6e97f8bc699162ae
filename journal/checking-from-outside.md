# Checking from outside

## The problem

The simulation runs the real core, but not the real sockets, threads, RocksDB or HTTP. A benchmark that doesn't audit its
answers can't tell a fast system from a wrong one. Both needs are met by one tool that knows only the public contract.
It has to carry 50,000 checkouts a second, audit tens of millions, and work from several machines whose clocks differ.

## One path: load, history, audit, figures

The load engine judges almost nothing. It writes each operation, with all its attempts, as a line of a history. The audit
streams the histories twice: first to find how every saga ended, then, with the provider's ledger, to add up effects. Figures
are a by-product of the same passes. `demo`, `verify` and `bench` differ only in the script that directs the load.

The alternative, checking in memory as answers arrive, was rejected on paper and not built. It needs a second mechanism for
several clients, leaves no evidence, and can't be tested without a cluster. With files, `AuditTest` plants a violation in a
small correct history, 49 cases in all, and demands exactly the promises named, or none for an oddity that is allowed.

The costs, measured against an in-memory server with the driver and provider on 8 cores of a shared machine:

| checkouts/s | p50 wait | p99 wait | cores busy |
| --- | --- | --- | --- |
| 500 | 0.8 ms | 1.3 ms | 0.2 |
| 25,000 | 0.8 ms | 15 ms | 3.8 |
| 40,000 | 1.2 ms | 32 ms | 5.1 |
| 50,000 | 1.6 ms; 1.2 ms in a second run | 107 ms; 47 ms | 5.9 |
| 60,000 | 270 ms | 387 ms | 6.5 |

So 50,000 is near the limit of the driver, provider and that server together, and a p99 there includes tens of milliseconds
that are not Skald's. Reading back 1.4 million sagas and their orders took 42 s, hence `--audit-one-in` for long runs.

## Shaping the load so that checks are exact and cheap

- **Linearizability.** The general problem is a search. With one writer for each probe, a state is named by its count, and
  the check is two bounds for each read. The price is that concurrent writers to one object are checked only by their totals.
- **Order.** The digest reveals order only where the expected order is known. So each forwarding customer has a listener that
  hears from nobody else, and probes send some writes as batches.
- **Clocks.** Only one client's monotonic times are ever compared. Clients share items and wallets, whose sums need no time.
- **Three kinds of failure.** The HTTP client tells "never left" from "left, no answer". Lumping them together would let a
  refused request have an effect unnoticed. This is the main reason for a small pool on Netty in place of a ready-made client.
- **Never repeat an acknowledged start.** The repeat would make a lost saga anew, and the audit would find all well.
- **A cut holds bytes.** Closing connections would tell both nodes at once, which is the easy case. Holding them also delivers
  old messages after the heal.

## Does it catch anything?

It was run, as two clients, against an independent in-memory implementation of the contract with 24 switchable bugs, most
of which strike once in a run. The first attempt caught 17.

| missed | why | afterwards |
| --- | --- | --- |
| A wrong charge id in one answer | A real hole: the read straight after a checkout's end looked only for a shipment, not at it. | Fixed, caught. |
| A reminder that fires early and reports the due time | Only a shared clock can show it, and `drive` assumed none. | Caught with `--shared-clock`. |
| Four: a stale read, two reorderings, an effect after 429 | They were tied to key names that this tool doesn't use. | Caught once pointed at its keys. |
| One 202 for a saga that was never started | Probably a racing duplicate started it, which leaves nothing wrong to see. Not confirmed. | Caught in 5 of 7 runs. |

## What it found in Skald

In the first five runs of `verify`, on three and five nodes, no acknowledged write was lost and no answer was wrong. What it
found was about recovery:

- With single-node faults every 12 s at 2,000 checkouts/s, gaps stayed under 1.4 s, but 40% of checkouts were refused and 8%
  missed their deadline. Events were hardly touched, which points at the limit on calls to the provider. A gap alone would
  have called this run good, so the report also counts what became of the load.
- On a machine with four times more runnable threads than cores, a restarted node was still not healthy after 90 s, while
  leaders stepped down 131 times. Similar settings on quiet cores recovered in 4.4 s.

## Wrong guesses

- **A fixed rate for the demo.** At 200 checkouts/s, on two cores that other work shared, three cold JVMs finished about 10 a
  second. The backlog reached 11,000, half missed their deadline, and the run took over two minutes. The demo now has 32
  shoppers who each wait for their last checkout, three shards, and nodes that use only the quick compiler. On the same
  cores it took 60 s and reached 250 a second. Open loop is right for measuring and wrong for a first impression.
- **Capacity was understated twice**, each time making `overload` pass without an overload. First the closed loop's clients
  were scaled down with `--scale`, so the provider's latency was the limit: the cluster then finished 201% of its "capacity".
  Then checkouts started without waiting, when connections ran short, went uncounted: 176%. The scenario now misses its target
  unless at least a quarter of the load is refused.

## On format 4

An independent tester ran the outside history checker on 22d032c8 and on commits shortly before it. No rule about safety broke. Three scenarios each failed a rule about time on three crowded cores, and held when their seeds were run again,
so overload is likely but not proved. Its rule that missed occurrences fire as one was stale: it also counted occurrences that had only waited. Judged by `dueAt()` against known outages, it held 29 times of 29.
[These changes](history-checker-for-0.4.0.diff) bring the checker up to 0.4.0.
