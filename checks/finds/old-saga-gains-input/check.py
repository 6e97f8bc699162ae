"""A saga with no input waits on 0.4.0. The build that brings this checkout's Skald also gives its plan an input.
Fails if the upgrade goes ahead, and the plan gets null. With CONTROL=1 the plan is unchanged, and must be accepted."""

import atexit
from harness import CONTROL, Cluster, build, need, skald, verdict
from operating import release, upgrade_at_a_stop

old = release("0.4.0")
c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False, checkout=old)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir, checkout=old)[0] == 0 and c.wait_healthy(), "skald up")
need(c.ask("PUT", "/v1/sagas/order/o")[1].get("status") == "running", "the saga did not start")
code, said = upgrade_at_a_stop(c, build("Shop.java", 1 if CONTROL else 2))
need(code == 0 or (not CONTROL and "gives an input" in said), said[-300:])
need(c.ask("POST", "/v1/sagas/order/o/signals/paid", "yes")[0] == 200, "the signal failed")
saga = c.ask("GET", "/v1/sagas/order/o", headers={"Prefer": "wait=25"}, timeout=40)[1]
verdict(
    saga.get("result") == "shipped", f"the upgrade {'was refused' if code else 'went ahead'}, and the saga is {saga}"
)
