"""A saga has reserved stock, and waits past its point of no return. The next build gives that step a result, which a final
step uses. It fails if the upgrade goes ahead, and the saga can't then complete. With CONTROL=1 the result goes unused."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, until, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
c.saga("checkout/c1", {"items": 2})
need(until(lambda: "closed" in c.saga("checkout/c1").get("stalled", ""), 10), "the saga is not waiting")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 3 if CONTROL else 2), "--timeout", 45)
if code:
    need("not deployed" in said, said[-300:])
    verdict(True, "the upgrade was refused")
c.call("depot/d1/open", {})
c.ask("POST", "/v1/admin/retry/checkout/c1")
saga = c.saga("checkout/c1", {"items": 2}, wait=15)
verdict(saga["status"] == "completed", f"the upgrade went ahead, and the saga is {str(saga)[:200]}")
