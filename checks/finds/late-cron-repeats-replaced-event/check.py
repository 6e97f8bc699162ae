"""A cron's handler bills instalment n, and replaces the cron with one for n + 1. The node is down for two of its times.
No instalment may be billed twice. CONTROL=1 leaves the node up."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Loans", javac("Loans.java"), nodes=1, jvm=QUICK_JVM)
until(lambda: time.time() % 60 < 57, 5)
need(c.call("loan/l/begin", {})[0] == 200, "the loan did not begin")
if not CONTROL:
    c.kill(0)
time.sleep(121 - time.time() % 60)
if not CONTROL:
    c.start_all()
need(until(lambda: c.state("loan/l")["billed"], 30), "nothing was billed")
time.sleep(3)
billed = c.state("loan/l")["billed"].split()
verdict(len(billed) == len(set(billed)), f"the instalments billed are {billed}, and stalled: {c.listing('stalled')}")
