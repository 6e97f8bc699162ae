"""A shard's leader is killed in the middle of a sound step. Its successor completes ten such steps and is killed in the
next. Both are started again. It fails unless the cut order, and three new ones for the same item, complete within 10 s of
one for another item. With CONTROL=1 the kills land between steps."""

import time
from harness import CONTROL, TMP, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, errors

log = TMP + "/steps"
open(log, "w").close()
c = Cluster("Orders", javac("Orders.java"), options=["--shards", 1], jvm=[*QUICK_JVM, "-Dlog=" + log])


def runs():
    return open(log).read().split()


def complete(name, item="tea"):
    need(c.saga("order/" + name, item, wait=20)["status"] == "completed", f"the order {name} did not complete")


def begin_step(name):
    """Gives the node that is running it."""
    before = len(runs())
    c.saga("order/" + name, "tea", wait=10 if CONTROL else 0)
    need(until(lambda: len(runs()) > before, 10, 0.005), "the step did not run")
    time.sleep(0.05)
    return next(i for i, process in c.procs.items() if process.pid == int(runs()[-1]))


for n in range(5):
    complete(f"early{n}")
first = begin_step("first")
c.kill(first)
for n in range(10):
    complete(f"between{n}")
second = begin_step("cut")
c.kill(second)
for i in (first, second):
    c.start(i)

complete("other", "coffee")
began, orders = time.time(), ["cut", "later1", "later2", "later3"]
for order in orders[1:]:
    c.saga("order/" + order, "tea")
until(lambda: all(c.saga("order/" + order)["status"] in ("completed", "compensated") for order in orders), 60)
took = time.time() - began
ends = {order: c.saga("order/" + order)["status"] for order in orders}
print(*errors(c), c.saga("order/later3"), sep="\n")
verdict(took < 10 and set(ends.values()) == {"completed"}, f"{took:.0f} s after the shard served again: {ends}")
