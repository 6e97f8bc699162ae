"""A saga ends on 0.3.0 (OLD may name its built checkout) with 25 euros. The next build migrates that to cents, and has only
version 2 of the plan, which declares that class. Fails unless it then gives 2500 or 410. CONTROL=1 keeps version 1."""

import time

from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from operating import RELEASES, run
from restoring import compiled_for, earlier_release

SOURCE = "../other-plan-hides-old-migration/Shop.java"
old = earlier_release(RELEASES["0.3.0"])
c = Cluster("Shop", compiled_for(old, SOURCE, 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
need(c.saga("sale/s", 25, wait=10).get("result") == {"amount": 25}, "the saga did not complete")
c.stop_all()
run(c, "upgrade", "--classpath", compiled_for(CHECKOUT, SOURCE, 2 if CONTROL else 4))
c.start_all()
status, saga = c.ask("GET", "/v1/sagas/sale/s")
result = saga.get("result")
verdict(status == 410 or result == {"amount": 2500}, f"amounts are in cents; the saga gives {status} with {result}")
