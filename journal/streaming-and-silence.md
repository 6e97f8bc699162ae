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

These runs used three nodes of 4 cores, on a machine that other work kept more than full. **None held a p99 of 100 ms, and they can't be ranked.** They show only that the
path works, and that every audit passed.

| `bench checkout` | offered a second | p50 and p99, ms | nodes' CPU µs each |
| --- | --- | --- | --- |
| `--java-client`, on the least busy machine and an earlier build | 30,000; 45,000; 60,000 | 79, 247; 116, 440; 479, 5,833 | 245; 203; 208 |
| `--java-client --provider-http2` | 20,000 | 29, 165 | 346 |
| Plain HTTP/1.1, straight afterwards | 20,000 | 126, 3,391 | 333 |
| Three later sweeps through the Java client | 30,000 | p50 from 391 to 8,454 | 290 to 599 |

In the two runs at 20,000, the server and its routes took 57 of 2,087 samples of Java code with the stream, and 105 of 2,042 without. Calls to the provider took 304 with HTTP/2,
and 93 without. Those samples leave out system calls, which is where multiplexing should gain, so whether HTTP/2 pays for calls is still open.

## Silence

A time-out can't tell a dead host from a slow saga. The client asks a quiet node for `/health`, and gives it up only if another node has answered meanwhile, and
four times as quickly. Without that witness, a client whose own network is slow would give up every node in turn. Time is counted in ticks, for the same reason.

Fourteen processes on one busy machine took 400 checkouts a second from the verifier's own driver and 400 through the Java client, and one got SIGSTOP. The p99 of those
ten seconds was 999 and 1,065 ms, every checkout finished, and the audit passed. That is on loopback, with a driver that now gives up too. In the same run the p99 was 6.7 s while the
load climbed on cold nodes, for no known cause. A second run, with no priority on a machine whose load average reached 126, had a p99 of 4 s before the stop and 14 s around it. Its audit passed too.

## Connections at the limit

A new connection has shown no token, so it used to be the first to be evicted by the next. It now has two seconds. That alone would let a flood of such connections evict every
idle client, so they may displace only half, and the rest wait, first in a short queue and then in the kernel's.

## One start over HTTP/1.1

An answer is now encoded into one buffer behind a ready-made head, in place of Netty's response objects and encoder. Together with a shorter way to read `Prefer: wait`, that took
a start's allocation in the server and its routes from 5,420 to 4,383 bytes, measured over a core that answers at once. Its time, 16 to 22 µs both before and after, was lost in the noise.
A gateway keeps its open requests in a ring, and a leader their ids in one array, which removes five objects for each request. That was not measured.

Most of what is left is Netty's request decoder. A parser of our own would be quicker, but it would face the internet, so it was not written.
