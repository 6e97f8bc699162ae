"""A sale waits for its payment's webhook, and has "a step whose undo refunds the payment right after the wait", as docs/webhooks.md advises.
Each of 300 sales is cancelled at about the time of its payment, with no fault. Fails if the provider got 200 and the sale was undone,
but neither the orElse nor that undo gave the money back. CONTROL=1 cancels each sale only once it has passed that step."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Cluster, javac, need, until, verdict
from hooks import pay

cluster = Cluster("Sales", javac("Sales.java"))
orders = [f"s{n}" for n in range(300)]
created = time.time()


def cancel(order):
    if CONTROL:
        until(lambda: cluster.saga("sale/" + order).get("step") == "shipped", 30, 0.01)
    time.sleep(0.001)
    return cluster.ask("POST", f"/v1/sagas/sale/{order}/cancel")[0]


undone = []
with ThreadPoolExecutor(1) as customer:
    for order in orders:
        cluster.saga("sale/" + order, "lamp")
        cancelled = customer.submit(cancel, order)
        if (pay(cluster, order, created), cancelled.result()) == (200, 200):
            undone.append(order)
need(undone, "no sale was both paid and cancelled")
for order in undone:
    need(until(lambda: cluster.saga("sale/" + order)["status"] == "compensated", 60), order + " was not undone")
    pay(cluster, order, created)
wrong = {order: has for order in undone if (has := cluster.state("wallet/of-" + order)["balance"]) != 100}
verdict(
    not wrong,
    f"{len(wrong)} of {len(undone)} sales were paid and undone, but not refunded once; their wallets have "
    f"{sorted(set(wrong.values()))}, and {len(cluster.listing('stalled'))} are listed as stalled",
)
