"""A schedule pays an allowance into an account, on which one purchase is open at the backup. A second purchase spends the
allowance and completes. The cluster is restored, and the client repeats that purchase once the allowance is 5 s overdue.
It must not be refused. SAME_COURSE=1 releases calls with --same-course first.
CONTROL=1 completes the first purchase before the backup."""

import os
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up, lose_and_restore, operate


def deliver(purchase):
    return c.ask("POST", f"/v1/sagas/purchase/{purchase}/signals/delivered", True, {"Idempotency-Key": purchase})


def buy():
    c.saga("purchase/second", {"account": "ann", "amount": 60}, wait=1)
    deliver("second")
    until(lambda: c.saga("purchase/second")["status"] in ("completed", "compensated"), 5)
    return c.saga("purchase/second")


c = Cluster("Allowances", javac("Allowances.java"), nodes=1, jvm=QUICK_JVM)
need(c.call("account/ann/open", {"balance": 10, "allowance": 100, "afterSeconds": 15})[0] == 200, "no account")
due = time.time() + 15
first = c.saga("purchase/first", {"account": "ann", "amount": 10}, wait=1)
need(first.get("step") == "delivered", f"the first purchase is not waiting: {first}")
if CONTROL:
    deliver("first")
    need(until(lambda: c.saga("purchase/first")["status"] == "completed", 5), "the first purchase did not complete")
backup = back_up(c)
need(c.state("account/ann")["balance"] == 0, "the allowance came before the backup had ended")
need(until(lambda: c.state("account/ann")["balance"] == 100, 30), "the allowance never came")
need(buy()["status"] == "completed", "the old cluster did not complete the purchase")

lose_and_restore(c, backup)
if os.environ.get("SAME_COURSE"):
    operate(c, "release-calls", "--same-course")
time.sleep(5)
late = time.time() - due
saga = buy()
print(c.listing("stalled"))
verdict(
    saga["status"] not in ("compensating", "compensated"),
    f"{late:.0f} s after the allowance was due, the repeat of a completed purchase is {saga}",
)
