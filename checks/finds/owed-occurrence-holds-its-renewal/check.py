"""An interval and a single time are due, and can't fire: their handler throws, or is paused. A client sets each again, many
times. It must get 429 with the mend. Once the cause has gone it must get 200, and find that every occurrence up to its turn has
fired. An interval that can't keep up is refused too, and gives way to a turn that cancels it first."""

import time
from harness import Cluster, javac, need, verdict
from operating import QUICK_JVM

c = Cluster("Plans", javac("Plans.java"), nodes=1, jvm=QUICK_JVM)
faults = []


def renew(plan, millis, once=False, slow=False, cancel_first=False, seconds=20):
    body = {"millis": millis, "once": once, "slow": slow, "cancelFirst": cancel_first}
    return c.call(f"plan/{plan}/renew", body, seconds=seconds)


def must(answer):
    need(answer[0] == 200, f"a request got {answer}")


def expect_refusals(plan, tries):
    answers = [renew(plan, 600_000, seconds=0) for _ in range(tries)]
    if any(status != 429 or "cancels the schedule" not in str(said) for status, said in answers):
        faults.append(f"{plan} got {answers[-1]}")


for cause, once in ("throws", False), ("throws", True), ("paused", False), ("paused", True):
    plan = f"{cause}-{'once' if once else 'interval'}"
    if cause == "paused":
        must(c.call(f"plan/{plan}/move", {"address": "1 High Street"}))
        must(c.ask("POST", "/v1/admin/pause/plan/bill"))
    must(renew(plan, 200, once))
    time.sleep(2)
    expect_refusals(plan, 270)
    must(c.call(f"plan/{plan}/move", {"address": "1 High Street"}))
    must(c.ask("POST", "/v1/admin/resume/plan/bill"))
    must(renew(plan, 600_000))
    state = c.state("plan/" + plan)
    owed = list(range(state["sets"][0] + 200, state["sets"][-1] + 1, 200))[: 1 if once else None]
    if state["bills"] != owed:
        faults.append(f"{plan} had {len(state['bills'])} of {len(owed)} bills")

must(c.call("plan/lagging/move", {"address": "1 High Street"}))
must(renew("lagging", 20, slow=True))
time.sleep(3)
expect_refusals("lagging", 3)
must(renew("lagging", 600_000, cancel_first=True))
verdict(not faults, "; ".join(faults) or "each renewal was refused with its mend, and then followed all its bills")
