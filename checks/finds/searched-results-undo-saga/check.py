"""A saga tries to hold 4,000 seats, and then asks the step's list of results whether it `contains` each. That completes on 0.4.0.
It fails unless the saga completes with the right count. CONTROL=1 has the plan copy the list first."""
from harness import CONTROL, Cluster, build, verdict

c = Cluster("Seats", build("Seats.java", 2 if CONTROL else 1), nodes=1)
saga = c.saga("block/final", 4000, wait=30)
status, result = saga["status"], saga.get("result")
verdict(
    (status, result) == ("completed", 3600),
    f"the block of 4,000 seats is {status}, with the result {result} {saga.get('reason', '')}",
)
