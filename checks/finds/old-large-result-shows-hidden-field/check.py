"""A saga with a callback ends on 0.4.0 with a result of 600 kB, which hides a PIN. Fails if this checkout shows the
PIN, or does not give the result once its plan declares it. With CONTROL=1 the result is small."""

import time
from harness import CONTROL, Cluster, build, need, verdict
from operating import RELEASES
from restoring import compiled_for, earlier_release

SIZE = 10 if CONTROL else 600_000

old = earlier_release(RELEASES["0.4.0"])
c = Cluster("Bank", compiled_for(old, "Bank.java", 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
need(c.call("holder/ada/apply", {})[0] == 200, "the call failed")
time.sleep(1)
need(c.ask("POST", "/v1/sagas/issue/ada/signals/size", SIZE)[0] in (200, 202), "the signal failed")
c.stop_all()
c.start_all(build("Bank.java", 1))
status, saga = c.ask("GET", "/v1/sagas/issue/ada")
if "1234" in str(saga):
    verdict(False, f"a read gives {status} with the PIN")
c.stop_all()
c.start_all(build("Bank.java", 2))
status, saga = c.ask("GET", "/v1/sagas/issue/ada")
verdict(saga.get("result") == {"picture": "x" * SIZE}, f"a read gives {status} with {list(saga.get('result', {}))}")
