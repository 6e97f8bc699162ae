"""A saga's step sets a schedule that signals the saga after 6 s, and the saga waits 25 s for that. Another schedule
would delete the object after 4 s, which the saga puts off. The saga must get its signal and complete, as on 0.4.0.
With CONTROL=1 the deletion is due after the signal."""
from harness import CONTROL, Cluster, javac, need, verdict
from operating import QUICK_JVM

c = Cluster("Rentals", javac("Rentals.java"), nodes=1, jvm=QUICK_JVM)
need(c.call("rental/r/begin", {"seconds": 15 if CONTROL else 4})[0] == 200, "the schedule was not set")
saga = c.saga("repair/x", "r", wait=30)
verdict(saga["status"] == "completed", f"a saga whose signal was due 19 s before its time-out is {saga['status']}")
