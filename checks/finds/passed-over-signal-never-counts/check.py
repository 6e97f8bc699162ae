"""A wait's condition takes a claim only after a time in the saga's input. The owner claims too soon, and again after
that time, with another number, as the manual says. Fails unless the second claim completes the saga.
With CONTROL=1 there is no first claim."""

import time

from harness import CONTROL, Cluster, javac, need, verdict
from operating import QUICK_JVM


def claim(number):
    return c.ask("POST", "/v1/sagas/deposit/d1/signals/claim", {"by": "ada", "number": number})[0]


c = Cluster("Deposits", javac("Deposits.java"), nodes=1, jvm=QUICK_JVM)
c.saga("deposit/d1", {"owner": "ada", "maturesAt": int(time.time() + 5) * 1000})
need(CONTROL or claim(1) == 409, "the early claim was not passed over")
time.sleep(6)
answer, status = claim(2), c.saga("deposit/d1")["status"]
verdict(status == "completed", f"the claim of a mature deposit got {answer}, and its saga is {status}")
