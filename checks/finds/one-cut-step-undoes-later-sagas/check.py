"""A shard's leader is killed in the middle of a sound step, which its successor completes. It is started again and
catches up. Then the idle successor is killed, and stays down. It fails unless three new orders for the same item complete
within 10 s of one for another item. With CONTROL=1 the first kill lands between steps."""

import time
from harness import CONTROL, TMP, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, errors

log = TMP + "/steps"
open(log, "w").close()
classes = javac("../kills-put-off-sound-step/Orders.java")
c = Cluster("Orders", classes, options=["--shards", 1], jvm=[*QUICK_JVM, "-Dlog=" + log])


def runs():
    return open(log).read().split()


def last_runner():
    return next(i for i, process in c.procs.items() if process.pid == int(runs()[-1]))


def complete(name, item="tea"):
    need(c.saga("order/" + name, item, wait=20)["status"] == "completed", f"the order {name} did not complete")


def begin_step(name):
    """Gives the node that is running it."""
    before = len(runs())
    c.saga("order/" + name, "tea", wait=10 if CONTROL else 0)
    need(until(lambda: len(runs()) > before, 10, 0.005), "the step did not run")
    time.sleep(0.05)
    return last_runner()


for n in range(5):
    complete(f"early{n}")
first = begin_step("first")
c.kill(first)
complete("first")
c.start(first)
need(c.wait_healthy(), "the node did not catch up")
time.sleep(10)
complete("probe", "milk")
c.kill(last_runner())

complete("other", "coffee")
began, orders = time.time(), ["later1", "later2", "later3"]
for order in orders:
    c.saga("order/" + order, "tea")
until(lambda: all(c.saga("order/" + order)["status"] in ("completed", "compensated") for order in orders), 60)
took = time.time() - began
ends = {order: c.saga("order/" + order)["status"] for order in orders}
print(*errors(c), c.saga("order/later3"), sep="\n")
verdict(took < 10 and set(ends.values()) == {"completed"}, f"{took:.0f} s after the shard served again: {ends}")
