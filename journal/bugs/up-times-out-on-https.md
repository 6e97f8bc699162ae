# `skald up` timed out if HTTPS had been switched on by hand

**Found by** an independent tester.

**How it showed.** With `http.tls = true` added to `node.toml`, the node served, but `up` said that it was not ready.

**Causes.** `cluster.json` still had the node's `http` address. And with an `https` one, the probe trusted only the JVM's authorities, and took a refused certificate for a node that was still starting.

**Fix.** `up` gives a stopped node's loopback address the scheme that its configuration serves on that port. The probe also trusts the cluster's authority, or else the node's own certificate, and a refused certificate ends the wait with its reason.

**Cost.** None. Other commands were [mended later](restart-times-out-on-https.md).

**Test.** `FoldersTest.upStartsANodeWhoseHttpsWasSwitchedOnByHand`. Its steps time out on 0.4.0.
