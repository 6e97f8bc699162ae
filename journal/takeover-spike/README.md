# A takeover from a transition log

Throw-away code, for measuring only. [The journal's entry](../takeover-from-a-transition-log.md) has the figures.

```sh
journal/takeover-spike/run steady:32:200000 retrying:32:20000000 retrying:32:20000000:-DdirectReads=true
```

Each argument is a scene, the MiB of log past the last checkpoint, the objects in each shard's store, and an optional JVM flag.

| scene | when the leader dies |
| --- | --- |
| `steady` | A ninth of 67,000 checkouts a second flows through each shard. |
| `filling` | The provider has gone silent, and 300,000 charges have just piled up. |
| `retrying` | Those are all in the store, and each has been retried since the last checkpoint. |
| `spilling`, `spilled` | As those two, but the leader logs a saga as whole rows once it has waited for a second. |

One process takes over two shards at once, on four cores of which three are busy. It prints `ready/loaded/reads` for five ways: `apply`, `replay`
and `index` in a new JVM, and then `replay` and `index` once they are compiled. `ready` is the milliseconds until it could serve, `loaded` until every saga
that the log has touched is in memory, and `reads` counts reads of the store before it is ready. It fails unless it reaches the leader's state.
