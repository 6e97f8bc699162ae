"""A final stage of 5,100 pieces waits at its first page, for a frozen account. Its last page needs a handler that the
next build lacks. It fails if the upgrade goes ahead, and the saga can't complete once the account is thawed.
With CONTROL=1 the build keeps the handler."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, until, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
c.call("seller/s0/freeze", {"frozen": True})
c.saga("payout/p1", {})
need(until(lambda: "frozen" in c.saga("payout/p1").get("stalled", ""), 30), "the stage did not begin")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 3 if CONTROL else 2), "--timeout", 45)
if code:
    need("not deployed" in said, said[-300:])
    verdict(True, "the upgrade was refused")
c.call("seller/s0/freeze", {"frozen": False})
skald("retry", "payout/p1", "--dir", c.dir)
saga = c.saga("payout/p1", {}, wait=25)
verdict(saga["status"] == "completed", f"the upgrade went ahead, and the saga is {str(saga)[:260]}")
