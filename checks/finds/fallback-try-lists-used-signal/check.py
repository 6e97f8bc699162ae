"""Five sales are paid by a webhook. The next step is applied by its fallback, and the sale is then undone, which
refunds the payment. Fails if such a signal is listed as unused. With CONTROL=1 the step's first try is applied."""
import time

from harness import CONTROL, Cluster, javac, need, until, verdict
from hooks import pay

c = Cluster("Seats", javac("Seats.java"))
orders = [f"o{n}" for n in range(5)]
for order in orders:
    c.saga("sale/" + order, "window" if CONTROL else "aisle")
    need(pay(c, order, time.time()) == 200, order + " was not paid")
    need(until(lambda: c.saga("sale/" + order)["status"] == "compensated", 20), order + " was not undone")
    need(c.state("wallet/" + order)["balance"] == 100, order + " was not refunded")
until(lambda: len(c.listing("stalled")) == len(orders), 3)
listed = c.listing("stalled")
verdict(not listed, f"{len(listed)} of {len(orders)} payments that were used and refunded are listed to be settled")
