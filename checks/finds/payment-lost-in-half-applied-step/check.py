"""A sale waits for its payment's webhook, which has an orElse. The next step sells each of two lines of 50, and each line's undo refunds it.
One line is sold out. Fails unless the whole 100 comes back, or the sale is listed for an operator. With CONTROL=1 both are sold out."""
import time

from harness import CONTROL, Cluster, javac, need, until, verdict
from hooks import pay

cluster = Cluster("Sales", javac("Sales.java"))
orders = [f"s{n}" for n in range(10)]
skus = ["gone-tea" if CONTROL else "tea", "gone-lamp"]
created = time.time()
for order in orders:
    cluster.saga("sale/" + order, {"lines": [{"order": order, "sku": sku, "price": 50} for sku in skus]})
    need(until(lambda: pay(cluster, order, created) == 200, 30), order + " was not paid")
    need(until(lambda: cluster.saga("sale/" + order)["status"] == "compensated", 60), order + " was not undone")
    pay(cluster, order, created)
time.sleep(3)
listed = {item["key"] for item in cluster.listing("stalled")}
balances = {order: cluster.state("wallet/" + order)["balance"] for order in orders}
wrong = [order for order in orders if balances[order] != 100 and order not in listed]
verdict(
    not wrong,
    f"{len(wrong)} of {len(orders)} payments of 100 were neither refunded nor listed; "
    f"the wallets have {sorted(set(balances.values()))}",
)
