"""A step begins a blocking look-up from another thread, and declares it harmless 100 ms later, as if that thread had been
preempted. Its charge gets 500, and is then declined for good. The saga must end compensated, since nothing stands.
With CONTROL=1 there is no other thread, and no gap."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

charges = []


def answer(path, key, body):
    charges.append(key)
    return (500 if len(charges) == 1 else 402), {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", 0 if CONTROL else 100)
until(lambda: c.saga("order/o1")["status"] == "compensated", 15)
need(len(charges) > 1, "the card was never declined")
status = c.saga("order/o1")["status"]
verdict(status == "compensated", f"the order is {status} after {len(charges) - 1} declines")
