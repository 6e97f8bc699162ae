"""On 0.3.0 (OLD may name its built checkout), two calls are answered with 25 euros. One result has a type tag, and the
other a derived field in a nested record. The next build migrates both to cents. Fails unless each repeat gives 2500 or
410. CONTROL=1: the calls are first made on this checkout."""

import json
import time

from harness import CHECKOUT, CONTROL, Cluster, need, verdict
from operating import RELEASES
from restoring import compiled_for, earlier_release, operate


def call(handler):
    return c.call("till/t/" + handler, {}, key=handler)


old = CHECKOUT if CONTROL else earlier_release(RELEASES["0.3.0"])
c = Cluster("Shop", compiled_for(old, "Shop.java", 1), nodes=1, checkout=old)
time.sleep(3)  # The cluster agrees on its format.
need(call("pay")[0] == call("charge")[0] == 200, "a call failed")
c.stop_all()
operate(c, "upgrade", "--classpath", compiled_for(CHECKOUT, "Shop.java", 2))
c.file = json.load(open(c.dir + "/cluster.json"))
c.start_all()
wrong = []
for handler in ("pay", "charge"):
    status, body = call(handler)
    if status != 410 and "2500" not in str(body):
        wrong.append(f"the repeat of {handler} gives {status} with {body}")
verdict(not wrong, "amounts are in cents; " + (", and ".join(wrong) or "each result is migrated or refused"))
