"""A loaded cluster of an earlier release (FROM, 0.3.0 unless set) stops for its upgrade, and n3 does not come back. The shards wait, and
migrate only after `assume-lost n3`. n3 then returns with its old-format disk. No disk was lost, so the audit must pass.
"""

import os
import time
from harness import Cluster, need, until, verdict
from operating import QUICK_JVM, data, describe, errors, kill_all, release, run, running, steady
from restoring import record, stalled_calls
from shoppers import PROVIDER, Market, Payments

payments = Payments()
c = Cluster(options=PROVIDER, jvm=QUICK_JVM, checkout=release(os.environ.get("FROM", "0.3.0")))
market = Market(c, payments)
market.start()
time.sleep(6)
kill_all(c)
market.stop()
run(c, "upgrade")
c.start(0)
c.start(1)
need(running(c), "a node did not start")
run(c, "assume-lost", "n3", "--confirm", "n3")
if not steady(c, 30):
    verdict(False, "the shards did not go on:\n" + describe(c))
c.start(2)
if not (until(lambda: os.path.isdir(data(c, 2) + "/set-aside-1"), 40) and c.wait_healthy(45)):
    verdict(False, "n3 did not rejoin:\n" + describe(c))
run(c, "release-calls", "--same-course", "--despite-changes")
run(c, "end-recovery", "--all")
for row in stalled_calls(c):
    record(c, row, {"applied": False, "repeat": True})
wrong = market.audit(30) + errors(c)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
