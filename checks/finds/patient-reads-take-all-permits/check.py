"""A read with a default after 3 s hangs for 25 s, while the same service's step takes 2 ms. The service allows 60 calls
at once. Sales come at 150 a second, and have 30 s. It fails if over a fiftieth of them are refused or undone.
With CONTROL=1 the read has 1 s."""
import collections
import time
from harness import CONTROL, Cluster, Offer, javac, until, verdict

millis = 2
c = Cluster("Sales", javac("Sales.java"), nodes=1, memory="1GiB", jvm=[f"-Dwithin={1 if CONTROL else 3}"])
load = Offer(150, lambda i: (i, c.once(0, "PUT", f"/v1/sagas/sale/s{i}", {"readMillis": millis})))
time.sleep(10)
millis, began = 60_000, time.time()
time.sleep(25)
starts = [answer for due, _, answer in load.stop() if due >= began]
until(lambda: not c.listing("running"), 30, step=1)
ends = collections.Counter(c.saga(f"sale/s{i}")["status"] if code in (200, 202) else code for i, (code, _) in starts)
print("a refusal:", next((said for _, (code, said) in starts if code == 429), None))
verdict(ends["completed"] >= 0.98 * len(starts), f"{len(starts)} sales ended {dict(ends)}")
