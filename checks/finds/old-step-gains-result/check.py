"""A saga on 0.4.0 is past its point of no return. The build that brings this checkout's Skald also gives its first step a result.
Fails if the upgrade goes ahead, and the plan gets null."""

import atexit
from harness import Cluster, build, need, skald, verdict
from operating import release, upgrade_at_a_stop

old = release("0.4.0")
c = Cluster("Shop", build("Shop.java", 1), nodes=1, start=False, checkout=old)
c.alive = lambda: [0]
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir, checkout=old)[0] == 0 and c.wait_healthy(), "skald up")
need(c.saga("order/o", "d", wait=2)["status"] == "running", "the saga did not start")
code, said = upgrade_at_a_stop(c, build("Shop.java", 2))
if code:
    need("no result from" in said, said[-300:])
    verdict(True, "the upgrade was refused")
need(c.call("desk/d/open", {})[0] == 200, "the call failed")
saga = c.ask("GET", "/v1/sagas/order/o", headers={"Prefer": "wait=25"}, timeout=40)[1]
need(saga["status"] == "completed" or "result" in str(saga.get("stalled")), f"the saga is {saga}")
verdict(saga["status"] != "completed", f"the upgrade went ahead, and the result is {saga.get('result')}")
