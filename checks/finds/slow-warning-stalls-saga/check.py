"""An action logs a warning when a timed get of its charge runs out, and then returns the charge's own stage. The
provider answers 200 after half a second. The saga must complete, as on 0.4.0, under one key.
With CONTROL=1 the get is long enough."""
import time
from harness import BASE, CONTROL, Cluster, javac, need, serve, until, verdict
from operating import QUICK_JVM

charges = []


def answer(path, key, body):
    time.sleep(0.5)
    charges.append(key)
    return 200, {}


serve(answer)
c = Cluster("Orders", javac("Orders.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"], jvm=QUICK_JVM)
c.saga("order/o1", CONTROL)
until(lambda: c.saga("order/o1")["status"] == "completed", 15)
need(charges, "the card was never charged")
status = c.saga("order/o1")["status"]
print(c.listing("stalled"))
verdict(status == "completed" and len(set(charges)) == 1, f"the order is {status} after {len(charges)} answers of 200")
