"""A shop's own server gives a sale the signal of its payment, while the sale is at an earlier wait. The provider's webhook then brings the same
signal, with an orElse, and the earlier wait times out. The provider repeats its event until it gets 200. Fails unless the wallet then has
the payment. CONTROL=1 leaves out the shop's signal."""
import time

from harness import CONTROL, need, until, verdict
from hooks import pay, start

cluster = start()
cluster.saga("sale/ann", "lamp")
if not CONTROL:
    cluster.ask("POST", "/v1/sagas/sale/ann/signals/paid", "evt_ann", seconds=1)
answer = pay(cluster, "ann", time.time())
then = cluster.saga("sale/ann")
need(until(lambda: cluster.saga("sale/ann")["status"] == "compensated", 30), "the sale did not time out")
balance = cluster.state("wallet/ann")["balance"]
verdict(
    answer != 200 or balance == 100,
    f"the provider got {answer} while the sale was {then}; it was then undone, and the wallet has {balance} of 100",
)
