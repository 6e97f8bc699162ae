"""A loaded cluster of an earlier release (FROM, 0.3.0 unless set) loses power with calls in doubt, while one node has
been down for a while. It is upgraded, and each node that begins to migrate a shard is killed, three times over.
Every shard must serve again, and the audit of everything that clients were told must pass."""
import os
import time
from harness import Cluster, until, verdict
from shoppers import PROVIDER, Market, Payments
from operating import QUICK_JVM, describe, errors, kill_all, release, run

payments = Payments()
c = Cluster(options=PROVIDER, jvm=QUICK_JVM, checkout=release(os.environ.get("FROM", "0.3.0")))
market = Market(c, payments)
market.start()
time.sleep(5)
c.kill(2)
time.sleep(5)
payments.losing = True
time.sleep(2)
kill_all(c)
market.stop()
payments.losing = False

print(run(c, "upgrade"))
for i in range(3):
    c.start(i)
market.start(pause=0.2)
seen = [0, 0, 0]
for _ in range(3):
    migrating = until(lambda: [i for i in range(3) if c.log(i).count("is migrating") > seen[i]], 15, 0.002)
    for i in migrating:
        c.kill(i)
        seen[i] = c.log(i).count("is migrating")
        c.start(i)
print("migrations begun by nodes that were killed:", seen)
well = c.wait_healthy(60)
market.stop()
if not well:
    verdict(False, "the cluster did not recover:\n" + describe(c))
wrong = market.audit() + errors(c)
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
