# The peer transport

## The problem

Nodes exchange many small frames, which may be lost but, for a client's request, never repeated. A process may have 20,000 files
open in a cluster of up to 1,000 nodes. A healed partition must recover in about a second, while TCP's own back-off reaches
minutes. Only the cluster's nodes may speak.

## A connection for each loop

| option | cost |
| --- | --- |
| One connection for each pair of nodes, as first planned | With four loops, three frames in four cross threads at each end, at 40 to 80 µs a wake-up. |
| One from every loop to every loop | No hand-offs, but up to four times the writes, which are the largest cost. |
| One from each loop to the same-numbered loop | Chosen. A shard has the same loop number on all its nodes, so replication crosses no thread. Other frames cross once, in one task for each round. |

These were weighed from the wake-up figure, and only the last was built. With it, waking other loops took 5 µs of a checkout's 724,
and there were 1.3 to 1.8 writes a checkout at 15,000 a second, and 1.1 at 20,000. A write costs about 35 µs at the sender alone,
three fifths of it in the kernel and an eighth in BoringSSL. So the lever is fewer writes, and not a cheaper cipher.

Unused connections close after a minute. Loops once shared them beyond 1,024, which sent replication across threads; the
[grid](relaying.md) bounds their number instead.

The listener must know a connection's loop before TLS has state tied to one. So the dialer first sends eight plain bytes: a magic
word, the version of the frames, and its loop. Someone on the path could alter them, which can misplace or break a connection but
not get a frame accepted.

Connections carry frames one way, which avoids settling who dials when both do. The price is that TCP's acknowledgements travel
alone: all those sent from reads, HTTP's included, were 1.3% of a node's processor time. Since 0.4.0, [two nodes share one](writes-at-any-size.md#one-connection).

## Dead connections

| option | fault |
| --- | --- |
| `TCP_USER_TIMEOUT` or keep-alive | Linux only, and blind behind a proxy that acknowledges for a dead peer. |
| Close after a second without a heartbeat | A long collection or an overload then drops frames, prompts elections and adds handshakes, just when the peer can least bear them. |
| Dial a second connection beside the silent one | Chosen. |

The listener answers with a byte every 100 ms in which it has read something. After 500 ms without one, the dialer opens another
connection and keeps whichever it hears from first. A peer that was only paused answers on the old one, and nothing is lost. An
idle link sends nothing at all.

One time-out for dialing can't suit both a lost SYN, which wants a short one, and a cold JVM's first handshake, which may never
fit in it. So one attempt waits for 10 s while a second is replaced every 600 ms.

Time is counted in ticks of the loop, so a node that was paused itself blames nobody. Only a break or a refusal calls
`Host.suspect`. A frame is written to one connection at most, and frames that find no connection in 2 s are dropped.

## Identity

A certificate's subject holds the node's number and the cluster's identity, which includes its counts of nodes and shards. Two
nodes that would place an object differently therefore can't connect, and a node whose file was edited that way won't start, even
with an empty disk. Certificates are dated a year back, for slow clocks.

Operators' questions between nodes, such as the cluster view, ride on these connections too. Asking over HTTP would have meant
passing the admin token on, and trusting whatever certificate or proxy fronts each node.

## Start-up

Setting up TLS was the largest part of a start's main thread, at 550 of about 1,500 ms of processor time. Reading the key with the
JDK, on the guess that Netty was loading Bouncy Castle for it, left 525 ms and was taken out again. A class-data archive
(`-XX:+AutoCreateSharedArchive`) cut a start from about 5 s of processor time to about 3.
