"""On 0.3.0 (OLD may name its built checkout), a call is answered with a record that has no fields. The next build gives it a fee
by a migration. Fails unless the repeat gives that fee or 410. CONTROL=1: the call is first made on this checkout."""

import time

from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from operating import RELEASES, run
from restoring import compiled_for, earlier_release

old = CHECKOUT if CONTROL else earlier_release(RELEASES["0.3.0"])
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
need(c.call("till/t/pay", {}, key="pay") == (200, {}), "the call failed")
c.stop_all()
run(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "Shop.java", 2))
c.start_all()
status, body = c.call("till/t/pay", {}, key="pay")
verdict(status == 410 or body == {"fee": 5}, f"the fee was 5; the repeat gives {status} with {body}")
