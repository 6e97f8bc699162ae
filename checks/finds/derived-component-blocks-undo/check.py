"""On 0.4.0 a sale reserves stock, whose constructor derives a Pattern with @JsonIgnore. `skald upgrade` moves the unchanged
program to this build, and the sale is cancelled. The stock must come back, unless the upgrade is refused. CONTROL=1 derives a String."""
import atexit
import os
from harness import CHECKOUT, CONTROL, Cluster, need, skald, until, verdict
from operating import release
from restoring import compiled_for

old = os.environ.get("OLD") or release("0.4.0")
before, after = (compiled_for(each, "Shop.java", 2 if CONTROL else 1) for each in (old, CHECKOUT))
c = Cluster("Shop", before, nodes=1, start=False, checkout=old)
atexit.register(skald, "down", "--dir", c.dir)
need(skald("up", "--dir", c.dir, checkout=old)[0] == 0, "the cluster did not start")
c.saga("sale/1", "book")
need(until(lambda: c.state("stock/book")["held"] == 1, 10), "0.4.0 reserved nothing")
rc, said = skald("upgrade", "--dir", c.dir, "--classpath", after)
print(said)
cancel = c.ask("POST", "/v1/sagas/sale/1/cancel")
need(cancel[0] in (200, 202), str(cancel))
undone = until(lambda: c.saga("sale/1")["status"] == "compensated", 15)
verdict(undone, f"upgrade exited with {rc}; the sale is {c.saga('sale/1')}, and the stock {c.state('stock/book')}")
