"""A saga's step sets a schedule that signals the saga after 6 s, and the saga waits 25 s for that. Another schedule
would delete the object after 4 s, which the saga puts off. The signal may not pass the deletion. So both must be listed, the saga
must time out and be undone, and the deletion must follow. With CONTROL=1 the deletion is due after the signal, and the saga completes.
"""

from harness import CONTROL, Cluster, javac, need, until, verdict
from operating import QUICK_JVM

c = Cluster("Rentals", javac("Rentals.java"), nodes=1, jvm=QUICK_JVM)
need(c.call("rental/r/begin", {"seconds": 15 if CONTROL else 4})[0] == 200, "the schedule was not set")
c.saga("repair/x", "r")
listed = CONTROL or until(lambda: "waits for the schedule end" in str(c.listing("stalled")), 20)
status = c.saga("repair/x", "r", wait=30)["status"]
deleted = until(lambda: not c.ask("GET", "/v1/objects/rental/r/schedules")[1]["schedules"], 30)
verdict(
    listed and deleted and status == ("completed" if CONTROL else "compensated") and not c.listing("stalled"),
    f"the saga is {status}; its wait was listed: {listed}; the rental was deleted: {deleted}",
)
