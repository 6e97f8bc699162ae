"""An operator pauses a new handler while only two of three nodes have it. Once the deploy has ended, the handler must be
paused for every key if the command succeeded, and for none if it was refused. CONTROL=1 gives the command before the deploy."""
import json
import signal
from harness import CONTROL, Cluster, build, need, skald, until, verdict
from operating import QUICK_JVM, overview

c = Cluster("Shop", build("Shop.java", 1), jvm=QUICK_JVM)
new = build("Shop.java", 2)


def deploy(nodes):
    for i in nodes:
        c.kill(i, signal.SIGTERM)
        c.start(i, new)
        need(c.wait_healthy(), "the cluster is not steady")
        need(until(lambda: all(node["leads"] for node in overview(c)["nodes"]), 60), "a node leads nothing")


deploy([] if CONTROL else [0, 1])
code, said = skald("pause", "wallet", "tip", "--json", "--dir", c.dir)
deploy([0, 1, 2] if CONTROL else [2])
statuses = [c.call(f"wallet/w{i}/tip", {})[0] for i in range(30)]
if code == 0:
    right = 200 not in statuses
else:
    right = json.loads(said.splitlines()[0])["outcomeUnknown"] or set(statuses) == {200}
verdict(right, f"pause exited with {code} and {said}; after the deploy, {statuses.count(500)} of 30 calls got 500")
