"""A saga on 0.4.0 has taken a step with no result, and waits for its payment. The build that brings this checkout's Skald has
that step send a new message, which has a result. The saga must wait and be listed with the mend, and never get null.
Once the mend is deployed, it must complete. With CONTROL=1 the saga begins on this checkout.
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
if not until(lambda: "another version" in str(c.listing("stalled")), 20):
    verdict(False, f"the paid saga is not listed with its mend: {c.saga('order/o')}")
code, said = skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", 3))
need(code == 0, said[-300:])
until(lambda: c.saga("order/o")["status"] != "running", 30)
saga = c.saga("order/o")
verdict(saga.get("result") == "shipped from the yard", f"after the mend, the paid saga is {saga}")
