"""Two sagas end on 0.4.0 with results of 25 euros. One has its price inside another record, and the other's class has a
@JsonFormat. The next build migrates both to cents. Fails unless each read gives 2500 or 410.
CONTROL=1: the sagas end on this checkout."""

import time

from harness import CHECKOUT, CONTROL, Cluster, build, need, verdict
from operating import RELEASES
from restoring import compiled_for, earlier_release

IN_CENTS = {"quote": {"id": "q", "price": {"amount": 2500}}, "fee": {"amount": "2500"}}

old = CHECKOUT if CONTROL else earlier_release(RELEASES["0.4.0"])
c = Cluster("Quotes", compiled_for(old, "Quotes.java", 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
for name in IN_CENTS:
    need(c.saga(name + "/1", 1, wait=10).get("status") == "completed", "a saga did not complete")
c.stop_all()
c.start_all(build("Quotes.java", 2))
wrong = []
for name, right in IN_CENTS.items():
    status, saga = c.ask("GET", f"/v1/sagas/{name}/1")
    if status != 410 and saga.get("result") != right:
        wrong.append(f"{name} gives {status} with {saga.get('result')}")
verdict(not wrong, "amounts are in cents; " + (", and ".join(wrong) or "each result is migrated or refused"))
