"""A payment's webhook comes while its sale is at an earlier wait, which then times out. Fails if the provider got 200,
and neither the sale nor the wallet has the payment. CONTROL=1 pays after the time-out."""
import time

from harness import CONTROL, need, until, verdict
from hooks import pay, start

cluster = start()
cluster.saga("sale/ann", "lamp")
time.sleep(6 if CONTROL else 0)
created = time.time()
first = pay(cluster, "ann", created)
need(until(lambda: cluster.saga("sale/ann")["status"] == "compensated", 30), "the sale did not time out")
repeat = pay(cluster, "ann", created)
balance = cluster.state("wallet/ann")["balance"]
verdict(
    200 not in (first, repeat) or balance == 100,
    f"the provider got {first} and {repeat}, the sale is {cluster.saga('sale/ann')}, and the wallet has {balance}",
)
