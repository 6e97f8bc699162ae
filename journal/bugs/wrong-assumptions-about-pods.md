# Five wrong assumptions about pods

**Found by** an independent review of the code. It reproduced the second, the third and the changing key with plain processes, and found the rest by reading. No container engine was at hand, then or for the fixes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A deploy stops a second pod while one is down, and so every shard. | With `Parallel`, a rolling update looks neither at lower pods nor at the disruption budget. | `OnDelete`, and `deploy/roll-pods`, which asks `/health/safe-to-stop` before each pod and `/health/steady` after it. | `StatefulSetTest` |
| A node at a new address was ready after 28.5 s, against 3.5 s at its old one. | The JVM keeps an address for 30 s, and a connection carries frames only from the side that dialed. | A cluster's node keeps addresses and failures for a second. | `ProcessTest.aNodeWaitsForItsOwnNameAndFollowsAPeerToANewAddress` |
| A node exits if its own name does not resolve yet. | It binds by that name, and a pod's record appears after its start. | It warns, and waits for a minute. The StatefulSet also binds all addresses. | The same |
| 48 loops for nine shards, on a host of 64 cores. | The JVM heeds a CPU limit, but not a request. | The request is passed as `-XX:ActiveProcessorCount`. A limit would do that too, but throttles. | `StatefulSetTest` |
| An image starts without its cache on another host. | Skald's jars came in their folder's order, and the cache fits one order. | They are sorted. | `LibrariesTest.theClassPathDoesNotDependOnTheOrderInWhichAFolderListsItsJars` |

**Measured** on three nodes that shared three cores, with a hosts file for DNS. A killed node was ready again after 1.8 s at its old address, and after 2.0 and 1.9 s at new ones. On 0.3.0 those took 2.1, 22.7 and 29.0 s.

**Not built.** `OrderedReady` makes updates safe, but no first pod becomes ready without a second. A `preStop` hook that waits for `/health/safe-to-stop` is cut off by the grace period.
Dialing the address from which a peer last called would pass by the DNS server's cache too, but is wrong behind address translation, and so would need both ways.

The JVM reads its cache's settings once, and a framework may look a name up before the node starts. So `skald node` also passes the time for addresses as a flag. The time for failures has no flag that outranks the JDK's own file.
