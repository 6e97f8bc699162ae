"""A webhook pays for a sale. The step right after the wait is refused, its fallback is applied, and a requirement undoes the sale.
The saga has used the signal, and its undo refunds the payment. So the signal must not be listed for an operator to settle.
CONTROL=1 has the step's first try applied."""

import time

from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Shop", javac("Shop.java"), nodes=1)
c.saga("sale/o1", CONTROL)
event = {"id": "pi_1", "created": int(time.time()), "order": "o1"}
need(c.ask("POST", "/v1/webhooks/pay", event)[0] == 200, "the event was not taken")
need(until(lambda: c.saga("sale/o1")["status"] == "compensated", 10), "the sale was not undone")
listed = [row["reason"] for row in until(lambda: c.listing("stalled"), 3)]
balance = c.state("wallet/ann")["balance"]
verdict(balance == 100 and not listed, f"{balance} of a payment of 100 was refunded; listed: {listed}")
