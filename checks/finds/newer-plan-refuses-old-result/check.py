"""A saga ends on 0.2.0 (OLD may name its built checkout) with a ticket, which never has a migration. The next build adds a plan
that returns a migrated record. Fails unless the saga still gives its ticket. CONTROL=1 adds no plan."""

import time

from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from operating import RELEASES, run
from restoring import compiled_for, earlier_release

SOURCE = "../other-plan-hides-old-migration/Shop.java"
old = earlier_release(RELEASES["0.2.0"])
c = Cluster("Shop", compiled_for(old, SOURCE, 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
need(c.saga("order/s", 25, wait=10).get("result") == {"seat": "a1"}, "the saga did not complete")
c.stop_all()
run(c, "upgrade", "--classpath", compiled_for(CHECKOUT, SOURCE, 2 if CONTROL else 3))
c.start_all()
status, saga = c.ask("GET", "/v1/sagas/order/s")
result = saga.get("result")
verdict(result == {"seat": "a1"}, f"the saga gives {status} with {result}")
