"""Three bills are late, since their handler throws. A client mends that and sets a longer interval for an equal event, whose map
lists its entries in another order, as `Map.of` and `Set.of` do after a restart. The late bills must fire. With CONTROL=1 the
order is the same."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Plans", javac("Plans.java"), nodes=1, jvm=QUICK_JVM)


def update(address, millis, prices):
    status = c.call("plan/p/update", {"address": address, "millis": millis, "prices": prices})[0]
    need(status == 200, f"the update got {status}")


update("", 1000, {"line": 5, "data": 7})
time.sleep(3.5)
update("1 High Street", 600_000, {"line": 5, "data": 7} if CONTROL else {"data": 7, "line": 5})
fired = until(lambda: c.state("plan/p")["bills"] >= 3, 20)
verdict(fired, f"{c.state('plan/p')['bills']} late bills fired, of at least 3")
