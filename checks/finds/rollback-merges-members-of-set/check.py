"""A running saga's input has a set of two lines that differ only in a field that was added. It fails if a rollback past
that field goes ahead, and the saga then can't complete. With CONTROL=1 the lines also differ in an older field."""
import atexit
from harness import CONTROL, Cluster, build, need, skald, verdict

c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir)[0] == 0 and c.wait_healthy(), "skald up")
cart = {"lines": [{"sku": "shirt", "size": "M"}, {"sku": "coat" if CONTROL else "shirt", "size": "L"}]}
need(c.saga("checkout/c1", cart)["status"] == "running", "the saga did not start")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 2), "--timeout", 45)
if code:
    need("not deployed" in said, said[-300:])
    verdict(True, "the upgrade was refused")
stalled = c.ask("POST", "/v1/sagas/checkout/c1/signals/approved")[1].get("stalled")
saga = c.ask("GET", "/v1/sagas/checkout/c1", headers={"Prefer": "wait=20"}, timeout=30)[1]
verdict(saga["status"] == "completed", f"the rollback went ahead, and the saga is {saga}; it was stalled by: {stalled}")
