"""While n2 of five nodes is down, n6 is added and takes replicas. Then n3 dies and n1 loses its disk, so `assume-lost n3` takes the
directory back to before n6 was listed. Every shard must serve, the directory must list n6 again, and another node must be able to join."""
import time
from harness import Cluster, need, skald, until, verdict
from operating import QUICK_JVM, add_nodes, describe, empty_disk, errors, overview, run, running, settled, steady
from shoppers import each

WALLETS = [f"wallet/w{i}" for i in range(60)]


def deposit():
    return each(lambda w: c.call(w + "/deposit", {"amount": 1}, seconds=20)[0], WALLETS, 30).count(200)


def placement():
    return {s["shard"]: s["nodes"] for s in c.ask("GET", "/v1/admin/cluster")[1]["shards"]}


c = Cluster(nodes=5, options=["--shards", 10, "--set", "shardsPerNode=0"], jvm=QUICK_JVM)
deposit()
before = placement()
c.kill(1)
time.sleep(3)
add_nodes(c, 1)
need(until(lambda: any("n6" in nodes for nodes in placement().values()), 60), "n6 took no replica")
settled(c, 15)
print(before, placement(), sep="\n")
need(
    all(placement()[s] == nodes for s, nodes in before.items() if {"n1", "n2", "n3"} == set(nodes)),
    "a shard that will lose writes has moved",
)
c.kill(2)
c.kill(0)
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
print(run(c, "assume-lost", "n3", "--confirm", "n3"))
well, served = steady(c, 40), deposit()
print(skald("nodes", "--dir", c.dir)[1])
if not well or served != 60 or until(lambda: len(c.alive()) < 5, 10):
    verdict(False, f"{served} of 60 deposits were served, and {len(c.alive())} of 5 nodes run:\n" + describe(c))
add_nodes(c, 1)
listed = until(
    lambda: [n["name"] for n in overview(c)["nodes"] if n["alive"]] == ["n1", "n2", "n4", "n5", "n6", "n7"], 30
)
print(skald("nodes", "--dir", c.dir)[1])
verdict(listed and steady(c, 30) and deposit() == 60, f"all are listed: {listed}; {errors(c)[:3]}")
