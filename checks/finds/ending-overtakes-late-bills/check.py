"""A rental is billed every second, and a second schedule cancels that after 10.5 s. The node is down for the whole term.
All ten bills must be made. CONTROL=1 leaves the node up."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Rentals", javac("Rentals.java"), nodes=1, jvm=QUICK_JVM)
need(c.call("rental/r/begin", {})[0] == 200, "the rental did not begin")
if not CONTROL:
    c.kill(0)
    time.sleep(11)
    c.start_all()
need(until(lambda: c.state("rental/r")["ended"], 30), "the rental did not end")
time.sleep(2)
bills = c.state("rental/r")["bills"]
verdict(bills == 10, f"{bills} of the term's 10 bills were made")
