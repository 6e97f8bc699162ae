"""A saga on 0.4.0 has taken a step with no result, and waits for its payment. The build that brings this checkout's Skald has
that step send a new message, which has a result. It keeps the old message, and its plan allows for the null of sagas that sent it.
Fails if the upgrade goes ahead, and the paid saga does not complete. With CONTROL=1 the saga begins on this checkout.
"""

import atexit
from harness import CHECKOUT, CONTROL, Cluster, build, need, skald, until, verdict
from operating import release, upgrade_at_a_stop

old = CHECKOUT if CONTROL else release("0.4.0")
c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False, checkout=old)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir, checkout=old)[0] == 0 and c.wait_healthy(), "skald up")
need(c.saga("order/o", "d", wait=2).get("step") == "paid", "the saga does not wait")
code, said = upgrade_at_a_stop(c, build("Shop.java", 2))
need(code == 0, said[-300:])
status, answer = c.ask("POST", "/v1/sagas/order/o/signals/paid", "receipt")
need(status == 200, f"the signal got {status}")
print("after the signal:", answer)
until(lambda: c.saga("order/o")["status"] in ("completed", "compensated"), 30)
saga = c.saga("order/o")
verdict(saga["status"] == "completed", f"the paid saga is {saga['status']}: {saga}")
