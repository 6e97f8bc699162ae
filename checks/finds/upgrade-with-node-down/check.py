"""n3 of a loaded cluster of an earlier release (FROM, 0.3.0 unless set) is down before the stop, and stays down. The
other two must migrate and serve. n3 then starts on its old release, and must be turned away with no harm. It then starts
on the new one, and must catch up, so that the audit passes without n1, whose disk is then emptied."""
import os
import time
from harness import Cluster, until, verdict
from shoppers import PROVIDER, Market, Payments
from operating import QUICK_JVM, describe, empty_disk, kill_all, release, run

payments = Payments()
c = Cluster(options=PROVIDER, jvm=QUICK_JVM, checkout=release(os.environ.get("FROM", "0.3.0")))
market = Market(c, payments)
market.start()
time.sleep(4)
c.kill(2)
time.sleep(7)
kill_all(c)
before = c.file
run(c, "upgrade")
c.start(0)
c.start(1)
if not until(lambda: c.healthy(0) and c.healthy(1), 40):
    verdict(False, "two nodes do not serve:\n" + describe(c))

after, c.file = c.file, before
c.start(2)
c.file = after
told = until(
    lambda: [line for line in c.log(0).splitlines() + c.log(1).splitlines() if "release" in line and "WARN" in line], 25
)
print("n3's peers say:", told[:1], "\nn3 says:", c.log(2).splitlines()[-1:])
c.kill(2)
c.start(2)
if not c.wait_healthy(60):
    verdict(False, "n3 did not catch up:\n" + describe(c))
c.kill(0)
empty_disk(c, 0)
time.sleep(4)
market.stop()
wrong = market.audit() + ([] if told else ["no peer logged why the old node was turned away"])
c.start(0)
if not c.wait_healthy(40):
    wrong.append("n1 was not rebuilt:\n" + describe(c))
verdict(not wrong, f"{len(wrong)} faults {wrong[:5]}")
