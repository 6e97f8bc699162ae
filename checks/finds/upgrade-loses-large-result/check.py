"""A saga with no callback ends on 0.4.0 with a result of 600 kB, which has a formatted date and hides nothing. Fails unless
the same application on this checkout gives the same result. With CONTROL=1 the result has 400 kB."""

import time
from harness import CONTROL, Cluster, build, need, verdict
from operating import QUICK_JVM, RELEASES
from restoring import compiled_for, earlier_release

SIZE = 400_000 if CONTROL else 600_000
RESULT = {"day": "2026-01-31", "document": "x" * SIZE}

old = earlier_release(RELEASES["0.4.0"])
c = Cluster("Bank", compiled_for(old, "Bank.java", 1), nodes=1, jvm=QUICK_JVM, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
need(c.saga("print/p", SIZE, wait=10).get("result") == RESULT, "0.4.0 gave no result")
c.stop_all()
c.start_all(build("Bank.java", 1))
status, saga = c.ask("GET", "/v1/sagas/print/p")
verdict(saga.get("result") == RESULT, f"after the upgrade, a read gives {status} {saga.get('detail', '')}")
