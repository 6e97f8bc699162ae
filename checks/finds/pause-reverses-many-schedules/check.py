"""An auction has 40 schedules that lower its price from 40 to 1, and an unrelated reminder, whose handler is paused
for 12 s. The prices may wait for it or not, but must be set in order, as on 0.4.0. With CONTROL=1 nothing is paused."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM, run

c = Cluster("Auctions", javac("Auctions.java"), nodes=1, jvm=QUICK_JVM)
if not CONTROL:
    run(c, "pause", "auction", "remind")
need(c.call("auction/a/open", {})[0] == 200, "the schedules were not set")
time.sleep(12)
if not CONTROL:
    run(c, "resume", "auction", "remind")
until(lambda: len(c.state("auction/a")["prices"]) >= 40, 40)
prices = c.state("auction/a")["prices"]
verdict(prices == list(range(40, 0, -1)), f"the prices were set in the order {prices}")
