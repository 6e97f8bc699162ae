"""A loaded cluster of an earlier release (FROM, 0.3.0 unless set) grows from three nodes to five, and loses power while
shards split and move. It is upgraded. It must settle, and the audit of everything that clients were told must pass."""
import os
import random
import time
from harness import Cluster, need, until, verdict
from shoppers import PROVIDER, Market, Payments
from operating import QUICK_JVM, add_nodes, describe, errors, kill_all, overview, release, run, settled

old = release(os.environ.get("FROM", "0.3.0"))
payments = Payments()
c = Cluster(options=[*PROVIDER, "--shards", 6], jvm=QUICK_JVM, checkout=old)
market = Market(c, payments)
market.start()
time.sleep(3)
add_nodes(c, 2, checkout=old)
orders, stop_at = set(), random.randint(1, 8)
need(until(lambda: orders.update(map(str, overview(c).get("orders", []))) or len(orders) >= stop_at, 60, 0.02), "idle")
time.sleep(random.random() * 0.6)
kill_all(c)
market.stop()
print("stopped after these orders:", sorted(orders))

print(run(c, "upgrade"))
for i in range(c.n):
    c.start(i)
market.start(pause=0.2)
well = c.wait_healthy(60) and settled(c)
market.stop()
if not well:
    verdict(False, "the cluster did not settle:\n" + describe(c))
wrong = market.audit() + errors(c)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
