# Should a client route to the leader?

Any node takes any request, so on three nodes two requests in three cross to another node and back before and after their
commit. A client that knows the leaders saves that hop, but must keep a map fresh and can be wrong. Both were built: the
choice is one flag, `withRouteToLeaders`.

## Measurement

`ClientBenchmark` in `system-tests`, at commit c0db0e8, before any tuning of the core. One AMD EPYC virtual machine: three
nodes on four cores each, the provider on two, the client on six, all over loopback, with other work on its other cores and
its disk. The load is closed-loop over 10,000 keys. After a warm-up round, the two clients alternate for three rounds of 4 s.

```sh
bin/skald up --dir DIR --loops 4 --memory 4GiB
java -cp SYSTEM_TESTS_CLASSPATH dev.skald.system.ClientBenchmark DIR
```

| load | client | a second, in each round | nodes' CPU µs each | client's CPU µs each |
| --- | --- | --- | --- | --- |
| events, 10,000 in flight | routed | 279,555 · 256,103 · 246,625 | 30 · 34 · 38 | 6.6 to 7.0 |
| | forwarded | 244,875 · 221,065 · 212,246 | 35 · 39 · 43 | 6.0 to 6.7 |
| events, one at a time | routed | 494 · 442 · 460 | 2,009 to 2,216 | 722 to 842 |
| | forwarded | 507 · 397 · 431 | 1,879 to 2,363 | 656 to 886 |
| checkouts, 256 in flight | routed | 10,026 · 9,585 · 9,012 | 849 to 901 | 343 to 353 |
| | forwarded | 10,212 · 9,536 · 10,168 | 799 to 838 | 314 to 346 |

- **Batched events are 14 to 16% faster routed**, and cost the nodes about 5 µs less each. Beware that the rate fell from
  round to round as keys and journals piled up, and that the routed client always ran first. Against the mean of the
  forwarded runs on either side of it, a routed run gains 10% and 14%.
- **One call at a time shows nothing beyond the noise.** The expected win in latency is hidden, on loopback, by a commit
  of 2 ms. Between zones a round trip would be saved; that was not measured.
- **Checkouts gain nothing**, and the forwarded ones were if anything cheaper. A saga's steps go to other shards wherever it
  starts, so the first hop is a small share of its work.

## Decision

Route by default, as a hint only. The gain on events is modest, but forwarding is always there underneath, so a stale map
costs one hop and never a wrong answer or a redirect. Plain HTTP clients and load balancers lose little, which is why the
server has no redirects at all.

- The client asks one node a second, in turn, for `/v1/routes`. The same request probes nodes that failed, so that real calls
  don't each wait 6 s for a paused node.
- It sends only to URLs that it was given. Following the leaders' own URLs would send the token wherever an answer said, and
  would fail behind NAT. Each answer names the node that gave it (`self`), which lets the client match `localhost:9010` to
  `127.0.0.1:9010`. The price: a client given three of a hundred nodes routes to those three only.

## A wait whose request or answer was lost

Around a partition of 3 s, checkouts' p99 was once 21 s. A leader says nothing while a saga runs, so a gateway took silence for loss only 1.2 s after the
wait's end. Only a change of leader, or a broken connection, made it ask sooner, and only if its own node saw that.

| option | verdict |
| --- | --- |
| Wait a second at a time | Each slow saga would cost a request and a commit a second, through the queue that refuses in overload. Not built. |
| Send again after any sign of a failed link | One lost frame, or a cut that only the leader's side notices, gives no sign. Not built. |
| **Ask each leader, once a second, which of the older waits it does not hold** | Chosen. It is one frame each way for a loop and a shard, with no commit. |

A saga that ends within half a second costs its leader one entry in a set. A leader that ignores the question is treated like any silent one. The
question is a request frame with no requests.

These are virtual times from the healing to the answer, for a wait of 20 s, over five seeds of `WaitingClientsTest`:

| fault | before | after |
| --- | --- | --- |
| One request or answer lost | 21.2 s | 0.8 to 0.9 s |
| The client's node cut off for 0.2 to 1.5 s | 19.7 to 21.0 s | 0.3 to 0.6 s |
| The same for 3 s, if it has a replica of the shard | up to 0.1 s | up to 0.1 s |
| The same for 3 s, if it has none | 18.2 s | 0.1 to 1.0 s |
| The leader cut off for 3 s, and the client's node has no replica | 18.2 s | before the healing |

The tracing also showed that a request that was sent again began its whole wait anew, and so could end in 503 where 202 was due. It now takes only what is left.

**A wrong guess.** After 3 s in which a third of all frames were lost, some checkouts took another 10 s, though each was answered within 1.3 s of its end or the healing.
We blamed the slow start, but no shard was paced. The simulated network reorders frames that leave together, and a channel dropped each parcel that came
early, so it gained only a parcel or two for each resend. That has since been [mended](relaying.md).

## What remains

A request of its own costs the client about 340 µs of CPU, against 7 µs for a call in a batch. Saga starts are not batched,
because a batch is answered only as a whole and would wait for its slowest saga. One client therefore needs a core for each
3,000 checkouts a second. Starts without a wait could be batched if `/v1/batch` took them.
