# Waits outlived their clients, and a stop cut waiting clients off

**Found by** an independent tester, on real nodes. Clients hung up on `Prefer: wait=60`, 1,000 a second and never more than 100 at once. A node of 768 MiB then refused every call,
and `/metrics`, for 31 s. And on SIGTERM, 10 of 30 waiting clients got their proxy's 502 for starts that were durable.

**Cause.** Both are one: nothing could end a wait early. A request holds its share of the node's memory until the core answers, and a stop gives open requests only two seconds.

**Fix.** A request for a saga is *hurried* once its connection has closed or its node is draining. The gateway's sweep, which already looks at every request that is over half a second old,
names the hurried ones in its inquiry, and repeats that until they are answered. The leader answers them as if their time were up. Nothing is added to a request that ends sooner.

| option | verdict |
| --- | --- |
| Free the memory when the client goes, and tell nobody | The leader would keep each wait and its body for a minute, and the gateway's limit is the only bound on that. Not built. |
| Wait in slices of a second, and ask again while the client is there | It needs no new frame. But every waiting client costs a read a second just when a provider is down, and a saga can begin to wait for its signal between two slices unseen. Not built. |
| On a stop, answer 202 from the gateway | It does not know that the start is durable. Not built. |
| **Have the leader answer early** | Chosen. |

The same runs now refuse no call, and all 30 clients get 202.

**Tests.** `WaitingClientsTest`, and `HurriedWaitsTest` for a leader on another node and for lost frames.
