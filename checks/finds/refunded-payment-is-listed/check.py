"""A webhook pays for a sale. The step right after the wait is refused, its fallback is applied, and a requirement undoes the sale.
The undo of that step refunds the payment. If the wait declares that, the signal must not be listed for an operator to settle.
If not, it must be, since nothing says that it was refunded. CONTROL=1 has the step's first try applied."""

import time

from harness import CONTROL, Cluster, build, need, until, verdict


def sell(order):
    c.saga("sale/" + order, CONTROL)
    event = {"id": "pi_" + order, "created": int(time.time()), "order": order}
    need(until(lambda: c.ask("POST", "/v1/webhooks/pay", event)[0] == 200, 10), "the event was not taken")
    need(until(lambda: c.saga("sale/" + order)["status"] == "compensated", 10), "the sale was not undone")


c = Cluster("Shop", build("Shop.java", 1), nodes=1)
sell("declared")
c.stop_all()
c.start_all(build("Shop.java", 2))
sell("undeclared")
until(lambda: c.listing("stalled"), 3)
listed, balance = [row["key"] for row in c.listing("stalled")], c.state("wallet/ann")["balance"]
verdict(balance == 200 and listed == ["undeclared"], f"{balance} of two payments of 100 was refunded; listed: {listed}")
