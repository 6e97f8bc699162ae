# A stream for sagas, and clients that leave a silent node

## The problems

A saga's start took a connection of its own, because a batch is answered only as a whole and would wait for its slowest saga. That cost a Java client about
340 µs, a node two system calls, and limited a client to 512 waiting sagas. And a request that was open at a host's silent death waited for its whole time-out, 35 s.

## The stream

| option | verdict |
| --- | --- |
| HTTP/2 | Headers and a stream's state for each saga, and the JDK's client still builds a whole exchange for each. |
| Starts in `/v1/batch`, and polling for the ends | Adds the polling interval to every wait. |
| A chunked request and a chunked answer at once | Proxies buffer one or the other. |
| A protocol of our own after an `Upgrade` | Proxies and other languages would not know it. |
| **A WebSocket with many records in a message** | Chosen. The JDK and Netty both have it, and so do most proxies. |

Only the last was built. Neither end waits for a message to fill: the client's requests pile up while one message is being written, and a node's answers during one
round of its loop. Messages are limited to 64 KiB so that a connection's buffer needs no accounting, and larger inputs use `PUT`. A request on the stream has no timer of
its own. The node answers each within its wait and five seconds, and its heartbeats show that the connection works.

## Silence

A time-out can't tell a dead host from a slow saga. The client asks a quiet node for `/health`, and gives it up only if another node has answered meanwhile, and
four times as quickly. Without that witness, a client whose own network is slow would give up every node in turn. Time is counted in ticks, for the same reason.

Fourteen processes on one busy machine took 400 checkouts a second from the verifier's own driver and 400 through the Java client, and one got SIGSTOP. The p99 of those
ten seconds was 999 and 1,065 ms, every checkout finished, and the audit passed. That is one run, on loopback, with a driver that now gives up too.

## Connections at the limit

A new connection has shown no token, so it used to be the first to be evicted by the next. It now has two seconds. That alone would let a flood of such connections evict every
idle client, so they may displace only half, and the rest wait, first in a short queue and then in the kernel's.
