"""A quick interval meters a rental each second, and a single time makes its invoice after 5.5 s. The node is frozen
for 8 s. The schedules must still fire in order, so that 5 seconds are invoiced. CONTROL=1 does not freeze it."""
import signal
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Rentals", javac("Rentals.java"), nodes=1, jvm=QUICK_JVM)
need(c.call("rental/r/start", {})[0] == 200, "the rental did not start")
if not CONTROL:
    c.procs[0].send_signal(signal.SIGSTOP)
    time.sleep(8)
    c.procs[0].send_signal(signal.SIGCONT)
need(until(lambda: c.state("rental/r")["invoiced"] >= 0, 30), "no invoice was made")
invoiced = c.state("rental/r")["invoiced"]
verdict(invoiced == 5, f"{invoiced} of 5 seconds were invoiced")
