"""A saga waits for a signal that is declared with void.class, and a handler sends it. Fails unless the saga completes, as it does
on 0.4.0. With CONTROL=1 it is declared with Void.class."""

from harness import CONTROL, Cluster, build, need, verdict
from operating import QUICK_JVM

c = Cluster("Orders", build("Orders.java", 2 if CONTROL else 1), nodes=1, jvm=QUICK_JVM)
c.saga("order/o", "rope")
need(c.call("parcel/o/pack", {})[0] == 200, "the call failed")
saga = c.saga("order/o", "rope", wait=5)
verdict(saga.get("result") == "shipped", f"after its signal, the saga is {saga}")
