# `skald up` took a copy's nodes for its own

**Found by** an independent tester, who ran `up` on a copy of a cluster's folder while the original ran. It said "Ready", and writes meant for one went to the other.

**Cause.** Whatever answered on the port under the folder's token counted as "started by its own command". A copy has the same ports and tokens.

**Fix.** It counts only if this folder's data is in use, which its locks show. `upgrade`, `add-node` and `remove-node` make the same check, since each would change the other cluster and record that here.
Commands such as `call` still go to whatever serves the addresses: they are also used from machines that have only `cluster.json`.

Our first check sent the token to any address in the file, which `InitTest` caught. It now asks only on loopback.
It also looked only at the log's locks, which 0.2.0 does not take, and so refused to upgrade a running 0.2.0 cluster. It now looks at `lock` too.

**Cost.** A node that is started by hand with another data folder than its `node.toml` names is refused too.

**Test.** `FoldersTest.theNodeOfACopyIsNotTakenForTheFoldersOwn`.
