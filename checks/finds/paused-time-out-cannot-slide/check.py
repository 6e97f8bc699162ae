"""Each use of a session puts off its expiry. An operator pauses the expiry's handler, and the session outlives its
time. A client must still be able to use it, as on 0.4.0. With CONTROL=1 the client comes before the expiry is due."""
import time
from harness import CONTROL, Cluster, javac, need, verdict
from operating import QUICK_JVM

c = Cluster("Sessions", javac("Sessions.java"), nodes=1, jvm=QUICK_JVM)
need(c.ask("POST", "/v1/admin/pause/session/expire")[0] == 200, "the handler was not paused")
need(c.call("session/s/use", {})[0] == 200, "the schedule was not set")
time.sleep(0 if CONTROL else 5)
status = c.call("session/s/use", {}, seconds=15)[0]
verdict(status == 200, f"a use of the session, tried for up to 15 s, got {status}")
