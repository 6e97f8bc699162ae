"""A handler's signal came before its saga, so it is kept as refused. The next build replaces plan 1 with plan 2. The
saga is started, the operator retries the signal, and a handler sends another in good time. It fails if the upgrade goes
ahead, and the saga is undone for want of that second signal. With CONTROL=1 the build keeps plan 1."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, until, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
c.call("wallet/ann/pay", {"order": "o1"})
need(until(lambda: c.listing("stalled"), 10), "the signal is not listed")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 3 if CONTROL else 2), "--timeout", 45)
if code:
    need("not deployed" in said, said[-300:])
    verdict(True, "the upgrade was refused")
c.saga("order/o1", {})
c.ask("POST", "/v1/admin/retry/order/o1")
need(c.call("wallet/ann/confirm", {"order": "o1"})[0] == 200, "the confirmation")
meanwhile = c.saga("order/o1").get("stalled")
until(lambda: c.saga("order/o1").get("step") != "confirmed", 40)
saga = c.saga("order/o1")
ok = saga["status"] == "completed" or saga.get("step") == "paid"
verdict(ok, f"the upgrade went ahead, and the saga is {saga}; before, it was stalled by: {meanwhile}")
