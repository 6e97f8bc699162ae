"""A rental is billed each second, and a schedule cancels that and deletes it after 5.5 s. A saga has a step on it for
12 s, which puts the deletion off. No bill may run on past the schedule that ends it, so there must be five.
With CONTROL=1 the saga's step is on another rental."""
import time
from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Rentals", javac("Rentals.java"), nodes=1, jvm=QUICK_JVM)
need(c.call("rental/r/begin", {})[0] == 200, "the schedules were not set")
c.saga("repair/x", "other" if CONTROL else "r")
time.sleep(12)
need(c.ask("POST", "/v1/sagas/repair/x/signals/done")[0] < 300, "the signal was refused")
need(until(lambda: not c.listing("stalled"), 40), "the rental never ended")
time.sleep(1)
bills = c.state("account/ann")["bills"]
verdict(bills == 5, f"a rental of 5 periods had {bills} bills")
