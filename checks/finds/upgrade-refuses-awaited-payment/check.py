"""Two sales wait for payments whose events the provider has retried for 23 hours. 0.4.0 delivers the first. The cluster then
moves to this build, which must deliver the second, since its sale still waits. CONTROL=1: the events are an hour old."""
import os
import time
from harness import CHECKOUT, CONTROL, Cluster, need, until, verdict
from hooks import pay
from operating import release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.4.0")
before, after = (compiled_for(each, "Shop.java", 1) for each in (old, CHECKOUT))
c = Cluster("Shop", before, nodes=1, checkout=old)
created = time.time() - 3600 * (1 if CONTROL else 23)
for order in "ann", "bob":
    c.saga("sale/" + order, "book")
need(pay(c, "ann", created) == 200, "0.4.0 did not deliver the first event")
c.stop_all()
c.start_all(after)
time.sleep(5)
answers = [pay(c, "bob", created) for _ in range(3)]
paid = until(lambda: c.saga("sale/bob")["status"] == "completed", 3)
verdict(paid, f"the provider got {answers}, the sale is {c.saga('sale/bob')}, and the wallet {c.state('wallet/bob')}")
