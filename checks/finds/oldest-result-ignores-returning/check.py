"""A saga ends on 0.2.0 (OLD may name its built checkout) with 25 euros. The next build migrates its result to cents, and
declares it with `returning`. Fails unless it then gives 2500 or 410. CONTROL=1: the saga ends on 0.3.0."""

import json
import time

from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from operating import RELEASES
from restoring import compiled_for, earlier_release, operate

old = earlier_release(RELEASES["0.3.0" if CONTROL else "0.2.0"])
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
need(c.saga("sale/s", 25, wait=10).get("result") == {"amount": 25}, "the saga did not complete")
c.stop_all()
operate(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "Shop.java", 2))
c.file = json.load(open(c.dir + "/cluster.json"))
c.start_all()
status, saga = c.ask("GET", "/v1/sagas/sale/s")
result = saga.get("result")
verdict(status == 410 or result == {"amount": 2500}, f"amounts are in cents; the saga gives {status} with {result}")
