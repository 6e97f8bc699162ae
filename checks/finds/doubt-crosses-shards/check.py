"""Four nodes. While n2 is down, 60 desks each pass an order to another desk, which pays. Then n3 dies and n1 loses its disk, so that
`assume-lost n3` takes some shards back. Clients repeat their orders. No order may be paid twice, even by a shard that lost nothing, and
such a shard must go on paying its own new orders."""

import time
from harness import BASE, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, empty_disk, run, running, steady
from restoring import Provider, stalled_calls
from shoppers import each

provider, orders = Provider(), [f"o{n}" for n in range(60)]
options = ["--app", f"pay=http://127.0.0.1:{BASE}/", "--shards", 8]
c = Cluster("Desks", javac("Desks.java"), nodes=4, options=options, jvm=QUICK_JVM)


def order(ref):
    need(c.call(f"desk/near-{ref}/order", {"ref": ref}, key=ref)[0] == 200, "an order failed")


need(steady(c), "the cluster is not steady")
c.kill(1, 15)
each(order, orders)
need(until(lambda: len(provider.ledger) == len(orders), 30), "the orders were not paid")
time.sleep(2)
c.kill(2)
c.kill(0)
empty_disk(c, 0)
c.start(0)
c.start(1)
need(running(c), "a node did not start")
print(run(c, "assume-lost", "n3", "--confirm", "n3"))
need(steady(c), "the shards did not go on")
run(c, "release-calls")
each(order, orders)
each(lambda ref: c.call(f"desk/far-{ref}/payOut", {"ref": "new-" + ref}), orders)
time.sleep(10)
listed = {row["body"]["ref"] for row in stalled_calls(c)}
twice = [ref for ref in orders if len(provider.keys(ref)) > 1]
crossed = [ref for ref in orders if ref in listed and provider.keys("new-" + ref)]
need(twice or crossed, "no repeat reached a shard that had lost nothing")
verdict(
    not twice,
    f"{len(twice)} orders were paid twice; {len(crossed)} repeats wait on shards that go on paying new orders",
)
