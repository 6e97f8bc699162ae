"""A saga on 0.4.0 is past its point of no return. The unchanged program moves to this checkout, and a second deploy gives its
first step a result. Fails unless that is refused until the saga has ended. With CONTROL=1 the saga begins on this checkout.
"""

import atexit
from harness import CHECKOUT, CONTROL, Cluster, build, need, skald, verdict
from operating import release, upgrade_at_a_stop


def upgrade(number):
    return skald("upgrade", "--dir", c.dir, "--classpath", build("Shop.java", number), "--timeout", 20)


old = CHECKOUT if CONTROL else release("0.4.0")
c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False, checkout=old)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir, checkout=old)[0] == 0 and c.wait_healthy(), "skald up")
need(c.saga("order/o", "d", wait=2)["status"] == "running", "the saga did not start")
need(upgrade_at_a_stop(c, build("Shop.java", 1))[0] == 0, "the unchanged program was refused")
code, said = upgrade(2)
need(code == 0 or "result" in said, said[-300:])
need(c.call("desk/d/open", {})[0] == 200, "the call failed")
saga = c.ask("GET", "/v1/sagas/order/o", headers={"Prefer": "wait=60"}, timeout=70)[1]
need(saga["status"] == "completed", f"the saga is {saga}")
need(code == 0 or upgrade(2)[0] == 0, "the build was refused though the saga had ended")
verdict(saga["result"] == "shipped", f"the result is {saga['result']}; the second deploy said {said[-300:]!r}")
