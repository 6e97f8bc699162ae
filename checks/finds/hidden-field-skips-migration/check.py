"""A saga ends on 0.4.0 with a price of 25 euros, whose constructor copies a list that answers hide. The next build migrates it
to cents. Fails unless a read gives 2500 or 410. CONTROL=1 leaves the copy out."""

import time

from harness import CONTROL, Cluster, build, need, verdict
from operating import RELEASES
from restoring import compiled_for, earlier_release

IN_CENTS = {"quote": {"amount": 2500}}

old = earlier_release(RELEASES["0.4.0"])
c = Cluster("Quotes", compiled_for(old, "Quotes.java", 3 if CONTROL else 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
for name in IN_CENTS:
    need(c.saga(name + "/1", 1, wait=10).get("status") == "completed", "a saga did not complete")
c.stop_all()
c.start_all(build("Quotes.java", 4 if CONTROL else 2))
wrong = []
for name, right in IN_CENTS.items():
    status, saga = c.ask("GET", f"/v1/sagas/{name}/1")
    if status != 410 and saga.get("result") != right:
        wrong.append(f"{name} gives {status} with {saga.get('result')}")
verdict(not wrong, "amounts are in cents; " + (", and ".join(wrong) or "each result is migrated or refused"))
