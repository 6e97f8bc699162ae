"""A card is declined with 402 at the first attempt, with no fault. The reader throws the application's own exception,
and the action makes a Refusal of that. The saga must end compensated, as on 0.4.0, since no attempt was applied.
With CONTROL=1 the reader throws the same Refusal itself."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

charges = []


def answer(path, key, body):
    charges.append(key)
    return 402, {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", CONTROL)
until(lambda: c.saga("order/o1")["status"] == "compensated", 15)
need(charges, "the card was never declined")
status = c.saga("order/o1")["status"]
print(c.listing("stalled"))
verdict(status == "compensated", f"the order is {status} after {len(charges)} declines")
