"""A saga has two steps on one object, and is cancelled. The later undo deletes, and the earlier one throws unless the
later has run. It fails if the saga is not compensated. With CONTROL=1 only the earlier step's undo deletes."""
from harness import CONTROL, Cluster, javac, need, until, verdict

c = Cluster("Rooms", javac("Rooms.java"), nodes=1)
c.saga("stay/s", {"deletes": not CONTROL})
need(until(lambda: c.saga("stay/s").get("step") == "approval", 10), "the saga is not waiting")
c.ask("POST", "/v1/sagas/stay/s/cancel", {})
ended = until(lambda: c.saga("stay/s")["status"] == "compensated", 10)
verdict(ended, f"the booking is {c.state('booking/s')}, and the saga {c.saga('stay/s')}")
