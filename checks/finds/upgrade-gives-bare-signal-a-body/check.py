"""A saga has taken a Void signal. In the next build that signal is a record with one optional field. It fails if the
upgrade goes ahead, and the saga is then undone. With CONTROL=1 the signal was a record with no fields."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, until, verdict

c = Cluster("Shop", build("Shop.java", 3 if CONTROL else 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
c.saga("checkout/c1", {})
need(c.ask("POST", "/v1/sagas/checkout/c1/signals/approved", {} if CONTROL else None)[0] == 200, "the first signal")
need(until(lambda: c.saga("checkout/c1").get("step") == "packed", 10), "the saga did not go on")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 2), "--timeout", 45)
if code:
    need("not deployed" in said, said[-300:])
    verdict(True, "the upgrade was refused")
need(c.ask("POST", "/v1/sagas/checkout/c1/signals/packed")[0] == 200, "the second signal")
saga = c.saga("checkout/c1", {}, wait=10)
verdict(saga["status"] == "completed", f"the upgrade went ahead, and the saga is {str(saga)[:200]}")
