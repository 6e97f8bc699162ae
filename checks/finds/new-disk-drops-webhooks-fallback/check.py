"""Sales wait for their payments' webhooks, and are then refused, so each payment must go to its orElse. One node of three starts again with
an empty disk, while the provider posts to it and repeats each event until it gets 200. It fails if a payment got 200 and its sale was
undone, but the payment is neither in the wallet nor listed. CONTROL=1 restarts that node with its disk. RESTORE=1 restores a backup instead."""
import os
import time
from concurrent.futures import ThreadPoolExecutor
from harness import CONTROL, Cluster, javac, need, until, verdict
from hooks import pay
from operating import QUICK_JVM, empty_disk, kill_all, restore
from restoring import back_up

c = Cluster("Sales", javac("Sales.java"), jvm=QUICK_JVM)
created, orders = time.time(), []


class ThirdNode:
    @staticmethod
    def ask(*request):
        return c.once(2, *request)


def deliver(order):
    return until(lambda: pay(ThirdNode, order, created) == 200, 60, 0.02)


def lost():
    listed = {row["key"] for row in c.listing("stalled")}
    return [order for order in orders if order not in listed and c.state("wallet/" + order)["balance"] != 100]


need(until(lambda: c.ask("GET", "/v1/admin/builds")[1].get("heard"), 30), "the nodes have not agreed")
time.sleep(3)
for attempt in range(3):
    batch = [f"s{attempt}-{n}" for n in range(200)]
    orders += batch
    for order in batch:
        c.saga("sale/" + order, "lamp")
    if os.environ.get("RESTORE"):
        backup = back_up(c)
        kill_all(c)
        need(restore(c, "--from", backup, "--memory", "768MiB")[0] == 0, "the restore failed")
        c.start(0)
        c.start(1)
    else:
        c.kill(2)
        if not CONTROL:
            empty_disk(c, 2)
    c.start(2)
    with ThreadPoolExecutor(8) as provider:
        need(all(provider.map(deliver, batch)), "a payment never got 200")
    need(c.wait_healthy() and until(lambda: not c.listing("running"), 30), "the sales did not end")
    if not until(lambda: not lost(), 10, 1):
        break
missing = lost()
ends = {c.saga("sale/" + order)["status"] for order in missing}
verdict(
    not missing, f"{len(missing)} of {len(orders)} payments got 200, but are neither credited nor listed {ends or ''}"
)
