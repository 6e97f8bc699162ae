# Alerts that fire

## Problem

With a node dead and the payment provider down for 70 s, none of the five alerts in 0.1.0's manual fired. They watched the health of nodes
that were alive. Nothing measured the work itself, and the rules had never been run.

## Counting unfinished work

| option | result |
| --- | --- |
| Stored counters | One more write for each saga, and a split could not divide them. Not built. |
| Count at each scrape | The loop would stop for as long as a million waiting sagas take to read. Not built. |
| Walk the tables every two seconds, a page at a time | Kept for stalled work, whose table is normally empty. |
| Walk once for each new leader, then count starts and ends behind the walk | Kept for running sagas. |

We first walked running sagas too, guessing that a table of a few hundred live rows is cheap to scan. But to scan recent changes, the leader
sorts every key that has passed through the table, dead ones included. That build allocated 75.5 kB for each simulated checkout, against 73.8 kB
for its parent. With the single walk, the gap was 0.4 to 1.7 kB, depending on which runs are compared. [Finding things](finding-things.md#cost)
has those runs, which don't separate this change from the others.

Stalled work is grouped by its reason, with keys and long numbers blanked, for the console only. Metrics carry just the type, kind and service.
`hot_turns` used to carry the object's key, which made a new series whenever another object became busy.

## The rules

- They go by the age of stalled work rather than its count. A provider that fails a few calls in a hundred keeps the count above zero all day.
- They look back 30 s, because a new leader reports nothing until it has counted, and one empty scrape would restart the rule's wait.
- A shard whose nodes are all dead has no series to alert on. So every node reports the number of shards, and the rule compares that with
  the number of leaders.

We repeated the original case once, against Prometheus 2.42 with 15 s intervals, starting one checkout a second. `SkaldNodeDown` fired after 58 s and
`SkaldServiceFailing` after 62 s, and nothing else was seen pending. `AlertsTest` waits only until both are pending, and leaves the timing to `promtool`.
