"""A client has set an interval too short for its handler. It must be able to set a longer one, as on 0.4.0. With
CONTROL=1 the first interval is long enough."""
import time
from harness import CONTROL, Cluster, javac, need, verdict
from operating import QUICK_JVM

c = Cluster("Meters", javac("Meters.java"), nodes=1, jvm=QUICK_JVM)
need(c.call("meter/m/pace", {"millis": 1000 if CONTROL else 20})[0] == 200, "the schedule was not set")
time.sleep(3)
status = c.call("meter/m/pace", {"millis": 60000}, seconds=20)[0]
verdict(status == 200, f"setting a longer interval, tried for up to 20 s, got {status}")
