"""An order is placed without its limit, a @Nullable record that is unwrapped with a prefix. Fails if the node refuses it,
or if the Java client reads a limit in a state that has none. The client may throw. CONTROL=1 unwraps nothing."""

from harness import BASE, CONTROL, JDK, LIB, Cluster, build, out, verdict
from operating import QUICK_JVM

classes = build("Orders.java", 2 if CONTROL else 1)
c = Cluster("Orders", classes, nodes=1, jvm=QUICK_JVM)
status, _ = c.call("order/o/place", {"items": 3})
url = f"http://127.0.0.1:{BASE + 10}"
read = out(JDK + "/bin/java", "-cp", f"{classes}:{LIB}/*", "Orders$Reader", url, c.file["token"])
verdict(status == 200 and read in ("null", "refused"), f"an order with no limit got {status}; the client read {read}")
