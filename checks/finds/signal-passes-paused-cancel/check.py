"""A schedule would delete a rental, which a saga puts off. The next cancels that saga, and a third approves it. An operator
pauses the handler of the cancel for 20 s. It fails if the approval passes the cancel, so that the saga completes. A rental
that is not being deleted runs beside it. With CONTROL=1 nothing is paused."""

import time
from harness import CONTROL, Cluster, javac, until, verdict
from operating import QUICK_JVM, run

c = Cluster("Rentals", javac("Rentals.java"), nodes=1, jvm=QUICK_JVM)
keys = ["ending", "staying"]
if not CONTROL:
    run(c, "pause", "rental", "withdraw")
    time.sleep(2)
for key in keys:
    c.saga("repair/" + key, key)
if not CONTROL:
    time.sleep(20)
    run(c, "resume", "rental", "withdraw")
until(lambda: all(c.saga("repair/" + key)["status"] in ("completed", "compensated") for key in keys), 80, 0.5)
ends = {key: c.saga("repair/" + key) for key in keys}
verdict(all(end["status"] == "compensated" for end in ends.values()), f"the cancels were due first: {ends}")
