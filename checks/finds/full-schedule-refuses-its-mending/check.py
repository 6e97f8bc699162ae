"""A bill's handler throws for want of an address, while a client sets its interval again 270 times. The only call that gives the
address sets the interval too. Fails if that call is still refused after a retry and 20 s. With CONTROL=1 it is set 200 times."""
import time
from harness import CONTROL, Cluster, javac, need, verdict
from operating import QUICK_JVM

c = Cluster("Plans", javac("../reordered-event-drops-late-bills/Plans.java"), nodes=1, jvm=QUICK_JVM)


def update(address, millis, seconds):
    return c.call("plan/p/update", {"address": address, "millis": millis, "prices": {}}, seconds=seconds)[0]


for _ in range(200 if CONTROL else 270):
    need(update("", 50, 0) in (200, 429), "an update failed")
    time.sleep(0.15)
c.ask("POST", "/v1/admin/retry/plan/p", headers={"Idempotency-Key": "retry"})
status = update("1 High Street", 600_000, 20)
verdict(status == 200, f"the call that mends the bill got {status}")
