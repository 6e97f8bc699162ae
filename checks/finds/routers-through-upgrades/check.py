"""Six loaded hosts of 0.5.0 are upgraded and given two routers. Then another build is deployed to all eight, one by one,
while shards split. It fails if a host goes without a router, or if any acknowledged work is lost, repeated, out of order
or half done."""

import os
import re
import signal
import time
import works
from harness import CHECKOUT, until, verdict
from operating import add_nodes, await_format, describe, release, run
from restoring import compiled_for

HOSTS = 6
c = works.cluster("--shards", HOSTS, nodes=HOSTS, checkout=os.environ.get("OLD") or release("0.5.0"))


def upgrade(build):
    run(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "../Works.java", build))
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


await_format(c, 5)
load = works.Works(c)
load.start(clients=6)
upgrade(1)
await_format(c, 6)
add_nodes(c, 2, "--router")
await_routers("once they were added")
works.split_any(c)
upgrade(2)
await_routers("after the deploy")
works.split_any(c)
time.sleep(3)
load.stop()
load.audit()
