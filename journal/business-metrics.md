# Outcomes and durations by saga, step and service

**The problem.** Counters had only a shard's label, so a trial by a model could chart neither checkouts' success nor its provider's latency. Such metrics must be always on, and
a checkout could spare well under 1 µs for them.

**The design.** The catalog gives each saga, step and service a position, with one place for each outcome. Each loop has one array, which it updates with no lock or atomic
instruction, and a scrape adds the arrays up. Durations come from times that the leader already has, so they are whole milliseconds. Buckets are powers of two, so finding one is a count of leading zeros.

| not built | why |
| --- | --- |
| Micrometer's timers, as requests use | All loops would update the same cells atomically. |
| Arrays for each replica, beside its other counters | A node's total would fall when a shard moved away, which Prometheus takes for a restart. |
| Counting after the commit | It needs an allocation for each count. So a failover can count a little work twice. |

**Measurements.** In a tight loop on a crowded machine, one count took 3 to 9 ns, with 27 measures or with 2,700. A checkout of one line makes six. That loop's arrays were in the processor's cache, and we did not time whole checkouts.
Once warm, a scrape took 21 to 34 ms with 27 series in use, and 120 to 160 ms for 6 MB with 2,700. That size is why a step's series is left out until it has a count.
