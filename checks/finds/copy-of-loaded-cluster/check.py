"""A loaded cluster (of release FROM, if that is set) loses power while it grows from three nodes to five. Its folder is
copied without one node's data, and restored onto four nodes. The audit of all that clients were told must pass."""
import os
import random
import shutil
import time
from harness import CHECKOUT, Cluster, need, until, verdict
from shoppers import PROVIDER, Market, Payments
from operating import QUICK_JVM, add_nodes, copy_of, errors, kill_all, overview, release, restore, run
from restoring import record, stalled_calls

old = release(os.environ["FROM"]) if os.environ.get("FROM") else CHECKOUT
payments = Payments()
c = Cluster(options=[*PROVIDER, "--shards", 6], jvm=QUICK_JVM, checkout=old)
market = Market(c, payments)
market.start()
time.sleep(3)
add_nodes(c, 2, checkout=old)
orders, stop_at = set(), random.randint(1, 10)
need(until(lambda: orders.update(map(str, overview(c).get("orders", []))) or len(orders) >= stop_at, 60, 0.02), "idle")
time.sleep(random.random() * 0.6)
kill_all(c)
market.stop()
copy, missing = copy_of(c), random.randint(1, 5)
shutil.rmtree(f"{copy}/n{missing}/data")
print(f"stopped after {len(orders)} orders; the copy lacks n{missing}")
rc, said = restore(c, "--from-copy", copy, "--nodes", 4)
if rc:
    verdict(False, "one missing folder was refused: " + said)
c.start_all()
run(c, "release-calls", "--same-course")
if old != CHECKOUT:  # Its calls that were not yet stored are listed, and none of them was made.
    run(c, "end-recovery", "--all")
    for row in stalled_calls(c):
        record(c, row, {"applied": False, "repeat": True})
wrong = market.audit() + errors(c)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
