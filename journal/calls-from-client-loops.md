# Calls from the client loops, and a thinner HTTP/2

## The problem

At the highest rates, a node's three shard loops are about 80% busy, and every saga waits for them. With the Java client, its fourth loop was nearly idle, at 4 µs a checkout.
Yet shard loops made all the calls to the provider. On HTTP/2 those were 14% of a profile, which is no less than on HTTP/1.1, whose every call takes two system calls.

## HTTP/2 without a channel for each stream

We had used Netty's multiplexer. For each call it opened a channel with a pipeline of five handlers, turned an HTTP/1.1 request into frames, and turned frames back into HTTP/1.1's objects, which an aggregator joined.
`Http2Connection` now writes to Netty's encoder and listens to its decoder. HPACK, flow control and the streams' states are still the library's.

| share of all CPU, %, in one profile each | before | after |
| --- | --- | --- |
| Writing a request, and flushing | 8.8 | 5.9 |
| Reading its answer | 5.3 | 3.3 |

We had hoped for two thirds, and got one third. What is left is spread over HPACK, the flow controller and a buffer for each frame.

A request is now encoded as it is handed over, and only the flush waits for the end of the round. That flush still looks at each request's `sendBy` last of all, and gives the connection up rather than send one late.

## Which loop calls

These are single steps of 4 s from `skald bench checkout --sweep`, on three nodes of 4 cores of a quiet machine. Cells have the p50 and p99 in ms. A star marks a run that followed a disturbed one.

| Java client and HTTP/2 | 58,000 a second | 68,000 | 78,000 | µs at 68,000: shard loops; client loop |
| --- | --- | --- | --- | --- |
| Shard loops call | 62; 133 | 85; 285 | 138; 1,147 | 114; 4 |
| **The client loop calls** | 53; 97 | 64; 117 | 97; 197 | 94; 18 |
| The same* | 71; 219 | 106; 305 | 236; 2,294 | 91; 18 |

| HTTP/1.1 | 44,000 a second | 50,000 | 56,000 | µs at 50,000 |
| --- | --- | --- | --- | --- |
| **Shard loops call**, two runs | 58; 137 and 50; 98 | 85; 207 and 60; 119 | 91; 206 and 90; 254 | 140; 33 |
| The client loop calls | 56; 110 | 98; 212 | It fell behind | 107; 56 |
| Two client loops call, two runs | 59; 119 and 57; 116 | 67; 130 and 74; 217 | 103; 471 and 98; 303 | 114; 62 |

On HTTP/1.1 the one client loop is full at 50,000 a second. With two, five loops share four cores, and the time that shard loops wait for a core doubles, from 20 to 42 µs a checkout.
**We had expected that layout to win,** as it had [under a closed loop](what-raises-the-rate.md#threads-and-shards). The commit "Make a busy loop's calls on the client loops, and thin HTTP/2" passes every call on, and the next takes that back.

So `Callers` passes a call on only if all of these hold:

- Its service speaks HTTP/2.
- The shard's loop has over 32 calls open. At a light load, waking another thread twice would only add to the wait.
- The client loop is under three quarters busy, and has connections to spare. A flood of requests must not delay refunds.

## What had to move with the calls

The request is still checked and made into bytes on the thread that asked, under the guards of the application's code, and a thread that has been abandoned still hands over nothing.
`sendBy` is checked by the loop that writes. The outcome comes back to the loop that asked.

A large answer used to be read by its action before the next was loaded from the spill file. Across loops that no longer follows, so it now counts against the budget until the other loop has taken it.

A test of silent deaths failed once during this work. A connection had died with the others while it was being opened, and the pool then waited 10 s for it, since on HTTP/2 it opens one at a time.
After a time-out it now opens another.

## An independent tester's review

`client-loops-meet-odd-http2` keeps hundreds of calls open to Node.js's server. That refuses and resets streams, sends GOAWAY, drops connections, shuts its windows, and answers early, in part or with megabytes.
The node is paused for up to 11 s. All 11,708 orders completed with their own whole answers, under one key each. In another run, all four loops were seen to hold connections to the provider.
