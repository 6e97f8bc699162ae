# Floods of reads, signals, scans and two clients

A stress test of 0.5.0 and a study of its use left four figures that nobody had explained. Each was measured again on one node with one core and one copy, beside other work on
the machine. Figures are from one run unless more are given, so trust only large differences.

## Reads of one key

0.5.0 served 7,000 a second beside checkouts. At 14,000 it refused a third, and checkouts' p50 rose to 650 ms.

We guessed that the key was the cause, and it was not. A read costs about 20 µs whatever its key, and a core with nothing else to do serves 46,000 a second. Reads that come
together already share one proof of leadership. The old test also sent reads and checkouts through one pool of connections. With a pool for each, a warm node served 14,000 beside 2,800 checkouts.

The real fault begins past the core's capacity. Thousands of answers queue in `Reactor`'s closing tasks, ahead of checkouts' answers and their calls to the provider. Each answer
that is written brings another read. Refusing them does not help, since most of a read's cost is its socket.

| 28,000 reads and 2,800 checkouts a second are offered; the last 8 s of 12 | reads served | checkouts finished | their p99, ms |
| --- | --- | --- | --- |
| Before, two floods | 4,800 to 7,300 | 1,700 to 2,400 | 3,500 to 7,600 |
| Before, another run, which was still getting worse | 22,900, then 14,200 | 2,800, then 2,400 | 230, then 560 |
| At most 256 sockets from each poll. A build disturbed this run. | 3,700 to 5,900 | 1,500 to 2,200 | over 10,000 |
| Any `GET` yields while over 128 closing tasks wait | 19,800 | all | 85 to 106 |
| **A read of an object yields while 64 such answers wait, two floods** | 18,700 to 24,500 | all | 85 to 94 |

The fourth would also delay `/health`, and would put reads behind the refusals of some other flood. The fifth is `node.http.ReadAnswers`. It changes only when an answer is written,
which is after the proof, so reads stay linearizable. Each run's audit passed. The flood itself waits about 1.6 s, and its driver drops what finds no connection.
Reads of sagas don't yield, because a busy node answers many waits at one commit. Floods of those, and of queries, were not tried.

## Signals to waiting sagas

A million sagas waited, and events sent 25 signals each. They ended at 6,700 a second, with the core a quarter idle. The driver has 12 batches open, and sleeps for a second
after a 429, which caps it near that rate. With 60 open and 400,000 sagas, the core was nearly full at about 8,000. The old figure of 4,000 was taken beside checkouts and a node that had just restarted.

So the limit is the cost: 74 µs on the loop and 25 in the stores, for the signal, the saga's last step and its end. Nearly a third of the loop's busy time is three reads from RocksDB:
the saga, its input and its first step's key. **That cost is not mended.** Keeping the input in the saga's row would save one read, but needs a new format for the row.

One fault was mended. A handler's signal was not read ahead at all, and neither was a spilled saga's input or a spilled key, so a cold store made the loop wait for each.
In `ColdReadsTest`, 300 signals made one loop wait for the disk 485 times, and now fewer than 10. On a real node with direct reads the rate stayed at about 7,500 a second,
since one core also runs the readers, and the disk was quick.

Two of these comparisons first showed no difference for another reason: the script ran the same jars twice.

## A scan for a rare type

A page ended after 1,024 rows of any type. It now reads further stretches for up to 4 ms.

| 6,096 objects among 200,000, on six shards; the last ten of twelve scans | pages | seconds | the slowest page, ms |
| --- | --- | --- | --- |
| Before | 215 | 0.5 to 1.0 | 10 to 37 |
| After | 31 to 56 | 0.3 to 0.6 | 28 to 40 |

The scan still passes every row, at about 1.5 µs each. Keys begin with their hash so that a split cuts each table once, and putting the type first would move every stored row.
An [index](../docs/indexes.md) is the way to pass none. A longer page would hold up the shard's other work. The slowest page is probably the first, which asks every shard.

## The TypeScript and Python clients

| writes a second, by callers; medians of three, taken in turn | 1 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- |
| TypeScript, a request for each | 411 | 3,400 | 7,400 | 7,000 |
| TypeScript, gathered beyond 32 | 254 | 4,000 | 11,100 | 20,900 |
| Python, a request for each | 422 | 1,800 | 1,400 | 900 |
| Python, gathered beyond 8 | 357 | 2,600 | 8,700 | 10,200 |

A lone caller sends what it did before, and waits for a sync. In an earlier run the four had 401, 394, 472 and 390. In that run TypeScript gathered beyond 8 too, and 16 callers
fell from 5,300 to 3,800, so its threshold was raised.

The batch is only a call's first attempt. A call that gets no verdict of its own there, or none within a second, goes on alone under the same key, and keeps any doubt.
So there is no second set of rules for retries, and a dead shard delays its neighbours by a second at most. Calls that are open together never had an order.

Sending them through `callAll` was rejected unbuilt, because one caller's failure would hold back another's calls to that object. Calls are gathered by token, since the
function that gives it may read its caller's context. Reads of states and starts of sagas still take a request each: a batch has no form for them, and the stream of sagas would need a WebSocket in each client.

An independent tester found each of 69,000 such calls answered rightly and applied once, through kills, a split and a deploy. But **50,000 calls at once ruined the TypeScript client.** Their batches took over a second, so every call
opened a connection, and the process ran out of files. After 57 s, 40,600 had an unknown outcome. Now 256 go alone at once, and the rest may still take their batch's answer, so all 50,000 succeeded in 3.6 and 5.4 s.
The price is that a dead shard can delay neighbours beyond those 256 until their batch ends. Python's calls are bounded by its threads.

A call that gets 429 in a batch goes alone without waiting for `Retry-After`. That looked wrong, but a batch is also refused for its neighbours' shards and sizes, so it stayed.

## What a lone caller found

One caller read 59 states a second, where 16 callers read 10,000. Skipping the round after a commit had left nothing to wake a cluster of one node, which confirms a read as its
round ends. So each read waited for the next tick, and the scan above took 2.5 s. Any load hid it. A batch that waits for a confirmation now gets its round, a lone caller reads
2,000 a second, and `LoneNodeTest` holds that.
