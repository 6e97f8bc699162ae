# What raises the rate of checkouts, by experiment

## The problem

Release 0.5.0 missed a target that had come from a prototype. So before building anything more, we put each idea into the real code (dda9184c) as a switch. Many switches were unsafe,
and none met a fault. They give bounds. [The roofline](checkout-roofline.md) has what was built afterwards.

**CPU binds just behind latency.** The unchanged build stopped at 55,700 checkouts a second flat out, at 183 CPU-µs each. With fewer commits or other layouts of threads it stopped at 58,000 to 59,000.

Runs had three nodes of 4 cores on a quiet machine, in three sittings, so compare only within a column or a group. They were not audited, but two smaller runs with most switches on were.

## Commits, rounds and the log

Variants took turns every 0.7 s in one cluster, under a closed loop that was steered to a fixed median wait. Each figure is a ratio of rates, the median of five turns. This flatters gains in latency.

| change | at a median of 42 ms and 34,300 a second | two shard and two client loops, at 48 ms and 49,800 |
| --- | --- | --- |
| The charge leaves before its mark commits | 1.15 | 1.07 |
| Later steps leave before the saga's commit | 0.95 | |
| Both, which leaves four commits | 1.18 | 1.15, with a p99 of 120 ms |
| No message waits for a commit (a bound) | 1.48 | 1.20, with 154 ms |
| Shard loops' rounds are not spaced | 1.13 | 1.15, with 97 ms |
| The same, and loops poll where they slept | 1.30 | 1.19, with 109 ms |
| Polling, and four commits | 1.26 | 1.15, with 182 ms |
| Two batches in flight | 0.99 | |
| Turns gather, and run together | 0.93 | |
| `O_DSYNC` in place of a separate sync | 0.97 | |
| No disk at all (a bound) | 1.30 | |
| No guards and no journals (a bound) | 1.18 | |
| 40 KB more garbage for each checkout | 1.00 | |
| 20 µs wasted for each checkout | 0.96 | |

The gains do not multiply. Each spends the same idle time, and they shrink as the cores fill.

## Threads and shards

| shard loops, client loops and shards; one run each | rate at a median of 42 ms | at 48 ms |
| --- | --- | --- |
| 3, 1 and 9: the default | 35,900 | 48,400 |
| 3, 0 and 9 | 39,600 | 48,600 |
| 4, 0 and 12 | 37,900 | |
| 2, 2 and 6, where client loops also call the provider | 46,300 | 49,800 |
| 3, 2 and 9, likewise | | 52,200 |
| 1, 2 and 3, likewise | | 31,200 |
| 1, 0 and 3 | 21,800 | |
| The default, and one more loop for all followers | 29,200 | |

One loop that does everything is the cheapest, at 120 µs against 165 to 208, but uses one core of four.

## Together, under open load

*Ahead* has four commits and unspaced rounds. *Stripped* also has no guards, no journals and no followers' stores. Each row is one step of 4 s. The quick provider has a median of 15 ms, and the standard one 50.

| client and provider | build | offered | p50; p99, ms | CPU-µs |
| --- | --- | --- | --- | --- |
| HTTP/1.1, standard | Unchanged | 45,000 | 89; 308 | 224 |
| | Ahead, with 2 and 2 loops | 50,000 | 39; 111 | 201 |
| | Stripped, likewise | 55,000 | 27; 77 | 177 |
| | | 60,000 | 65; 302 | 179 |
| HTTP/1.1, quick | Unchanged | 45,000 | 46; 86 | 205 |
| | Stripped, with full inlining | 70,000 | 37; 99.6 | 154 |
| Java client and HTTP/2, standard | Unchanged | 57,000 | 50; 92 | 155 |
| | | 64,000 | 95; 221 | 153 |
| | Ahead | 57,000 | 131; 3,195 | 195 |
| | Stripped, with full inlining | 77,000 | 51; 189 | 126 |
| | | 91,000 | 65; 209 | 110 |

We never found why *ahead* did so badly with multiplexing.

## Events and reminders

| change, on three nodes of 2 cores | CPU-µs an event, before | after |
| --- | --- | --- |
| Clients' keys are ignored (a bound) | 23.0 | 13.8 |
| Keys go into blocks, with a table of hashes | 21.1; 21.2 | 16.9; 15.6 |
| Followers build no store files | 23.5 | 19.2 |
| Those two, and no guards | 21.2 | 12.9 |

The whole peak fitted in no run. With all of those, four commits and 12 GiB a node, it carried 96% of the load at a p99 of 414 ms, and fired the reminders in 10 to 12 s.

## What we decided

| option | verdict |
| --- | --- |
| Clients' keys in blocks; [cheaper reminders](cheap-reminders.md); [calls from the client loops](calls-from-client-loops.md); unspaced rounds | Build them. |
| Send the charge before its commit | No. A successor must treat it as possibly sent, and so could charge and refund a card that today is never touched. |
| Speculate across shards | No. Its bound is 20%, and it needs cascading aborts. |
| More batches in flight, `O_DSYNC`, gathering turns, a loop for followers, one shard for each node | No gain. |
| Polling loops | They added 4% to unspaced rounds, worsened the p99, and lost 15% with five loops on four cores. |
| A campaign against allocation | Doubling it cost the loops 3%. |
| Sockets without Netty's pipeline | On HTTP/1.1, all of Netty is 5% of the profile. |

**Wrong guesses.** We expected fewer commits, polling and a better layout to multiply. We expected a loop for followers to halve a commit, and it lowered the rate. We suspected cold code,
but rounds of 16 ms cut the loops' CPU by only a tenth.
