"""A schedule deletes a rental unless it has been renewed, and a saga puts that off. A later schedule signals the saga and
marks the rental as renewed. It fails if that calls the earlier deletion off, so that the bills run on. With CONTROL=1 the
later schedule only signals."""

from harness import CONTROL, Cluster, javac, until, verdict
from operating import QUICK_JVM

c = Cluster("Rentals", javac("Rentals.java"), nodes=1, jvm=QUICK_JVM)
key = "control" if CONTROL else "r"
status = c.saga("renewal/" + key, key, wait=20)["status"]
deleted = until(lambda: not c.ask("GET", f"/v1/objects/rental/{key}/schedules")[1]["schedules"], 20)
verdict(deleted, f"the saga is {status}, and a rental that was to end after 3 bills is {c.state('rental/' + key)}")
