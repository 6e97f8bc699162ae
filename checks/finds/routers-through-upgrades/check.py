"""Six loaded hosts of 0.6.0 are upgraded and given two routers. Then a build with a new index is deployed to all eight,
while shards split. It fails if a host goes without a router, or if any acknowledged work is lost, repeated or half done."""

import os
import re
import signal
import time
import trees
import works
from harness import BASE, CHECKOUT, Cluster, until, verdict
from operating import QUICK_JVM, add_nodes, await_format, describe, release, run
from restoring import compiled_for

HOSTS = 6
old = os.environ.get("OLD") or release("0.6.0")
options = ["--provider", f"http://127.0.0.1:{BASE}", "--shards", HOSTS]
c = Cluster("Trees", compiled_for(old, "../Trees.java", 1), HOSTS, options, QUICK_JVM, checkout=old)


def upgrade(build):
    run(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "../Trees.java", build))
    for node in reversed(range(c.n)):
        c.kill(node, signal.SIGTERM)
        c.start(node)
        if not c.wait_healthy(180):
            verdict(False, f"the cluster is not steady after n{node + 1} was replaced: {describe(c)}")


def await_routers(when):
    def routed(host):
        return re.search(r"^skald_router_chosen\S* [1-9]", c.once(host, "GET", "/metrics", raw=True)[1], re.M)

    if not (c.wait_healthy(180) and until(lambda: all(map(routed, range(HOSTS))), 60)):
        verdict(False, f"a host has no router {when}: {describe(c)}")


await_format(c, 6)
load = trees.Trees(c)
load.start(clients=6)
upgrade(1)
await_format(c, 7)
add_nodes(c, 2, "--router")
await_routers("once they were added")
works.split_any(c)
upgrade(2)
await_routers("after the deploy")
works.split_any(c)
time.sleep(3)
load.stop()
load.audit()
