"""A sale's child waits for the payment's webhook, and the sale's very next step has the undo that refunds it, as docs/webhooks.md advises.
Ten sales are paid, pass that step, and are cancelled, with no fault. Fails unless each customer gets the money back once.
CONTROL=1 has the sale wait by itself, with no child."""
import time

from harness import CONTROL, Cluster, javac, need, until, verdict
from hooks import pay

cluster = Cluster("Sales", javac("Sales.java"))
plan = "flat" if CONTROL else "tree"
orders = [f"{plan}{n}" for n in range(10)]
created = time.time()
for order in orders:
    sale = f"{plan}/{order}"
    cluster.saga(sale, order)
    need(until(lambda: pay(cluster, order, created) == 200, 30), order + " was not paid")
    need(until(lambda: cluster.saga(sale).get("step") == "shipped", 30), order + " did not pass its refunding step")
    need(cluster.ask("POST", f"/v1/sagas/{sale}/cancel")[0] == 200, order + " was not cancelled")
    need(until(lambda: cluster.saga(sale)["status"] == "compensated", 60), order + " was not undone")
time.sleep(3)
balances = [cluster.state("wallet/" + order)["balance"] for order in orders]
wrong = [balance for balance in balances if balance != 100]
verdict(
    not wrong,
    f"{len(wrong)} of {len(orders)} payments of 100 were not refunded once; the wallets have "
    f"{sorted(set(balances))}, and {len(cluster.listing('stalled'))} are listed as stalled",
)
