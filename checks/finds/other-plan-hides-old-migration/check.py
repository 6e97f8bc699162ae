"""A saga ends on 0.2.0 (OLD may name its built checkout) with 25 euros. The next build migrates that to cents, declares it with
`returning`, and adds a plan that returns another class. Fails unless it then gives 2500, or a 410 that quotes the 25. So must
another saga give or quote its ticket. CONTROL=1 adds no plan."""

import time

from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from operating import RELEASES, run
from restoring import compiled_for, earlier_release

SOURCE = "Shop.java"
old = earlier_release(RELEASES["0.2.0"])
c = Cluster("Shop", compiled_for(old, SOURCE, 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
need(c.saga("sale/s", 25, wait=10).get("result") == {"amount": 25}, "the saga did not complete")
need(c.saga("order/s", 25, wait=10).get("result") == {"seat": "a1"}, "the order did not complete")
c.stop_all()
run(c, "upgrade", "--classpath", compiled_for(CHECKOUT, SOURCE, 2 if CONTROL else 3))
c.start_all()
wrong = []
for name, result, first in ("sale", {"amount": 2500}, '{"amount":25}'), ("order", {"seat": "a1"}, '{"seat":"a1"}'):
    status, saga = c.ask("GET", f"/v1/sagas/{name}/s")
    if saga.get("result") != result and not (status == 410 and first in saga["detail"]):
        wrong.append(f"the {name} gives {status} with {saga}")
verdict(not wrong, "amounts are in cents; " + (", and ".join(wrong) or "each result is given or quoted"))
