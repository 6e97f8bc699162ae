"""At the backup, Ann's basket has the last lamp, and she never pays. The basket's expiry, which a step has set, gives the lamp
back to the stock, and Bob buys it. The cluster is restored, Bob repeats his requests, and the operator gives --same-course.
Bob's purchase must complete again. CONTROL=1 takes the backup after the basket has expired."""

import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM
from restoring import back_up, lose_and_restore, operate


def holder():
    return c.state("stock/lamp")["holder"]


def buy():
    c.saga("purchase/bob", {"item": "lamp", "buyer": "bob"}, wait=1)
    c.ask("POST", "/v1/sagas/purchase/bob/signals/paid", True, {"Idempotency-Key": "bob"})


def ending(seconds):
    until(lambda: c.saga("purchase/bob")["status"] in ("completed", "compensated"), seconds, 0.5)
    return c.saga("purchase/bob")


def await_expiry():
    need(until(lambda: not holder(), 40), "the basket did not expire")


c = Cluster("Baskets", javac("Baskets.java"), nodes=1, jvm=QUICK_JVM)
first = c.saga("purchase/ann", {"item": "lamp", "buyer": "ann"}, wait=2)
need(first.get("step") == "paid", f"Ann's purchase is not waiting: {first}")
if CONTROL:
    await_expiry()
backup = back_up(c)
need(CONTROL or holder(), "the basket expired before the backup had ended")
await_expiry()
buy()
need(ending(5)["status"] == "completed", "the old cluster did not sell to Bob")

lose_and_restore(c, backup)
time.sleep(5)
buy()
operate(c, "release-calls", "--same-course")
saga = ending(330)
print(c.listing("stalled"))
verdict(saga["status"] == "completed", f"the repeat of a completed purchase is {saga}")
